package dev.braid.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

final class ExpectedFailures implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        ExpectedToFail expected = method.getExecutable().getAnnotation(ExpectedToFail.class);
        try {
            test.proceed();
        } catch (Throwable failure) {
            String message = failure.toString().replaceAll("\\s+", " ");
            if (Pattern.compile(expected.with()).matcher(message).find())
                throw new TestAbortedException(expected.because(), failure);
            throw new AssertionError(
                    "it was to fail with \"" + expected.with() + "\", and not with " + message, failure);
        }
        throw new AssertionError("it passes now, so remove @ExpectedToFail and the README's line");
    }
}
