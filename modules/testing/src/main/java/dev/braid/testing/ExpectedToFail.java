package dev.braid.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** The test of a bug that is still open. It is skipped if it fails in the way given, and fails the build if it passes or fails otherwise. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailures.class)
public @interface ExpectedToFail {
    String because();

    /** A pattern that is found in the failure's message, once each run of white space in that is one blank. */
    String with();
}
