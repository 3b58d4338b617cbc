package dev.braid.node.shell;

import java.io.PrintStream;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's standard error, on which one log entry is one line. Entries quote users' text, such as the names of sources,
 * so line breaks and terminal controls in them are written as escapes.
 */
public final class EscapingLog extends PrintStream {
    /** Control, format and separator characters, but for the tab that indents a stack trace. */
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

    public EscapingLog(PrintStream target) {
        super(target, true, target.charset());
    }

    /** The logger prints an entry with this. */
    @Override
    public void println(@Nullable String line) {
        super.println(UNSAFE.matcher(String.valueOf(line))
                .replaceAll(found -> "\\\\u%04x".formatted(found.group().codePointAt(0))));
    }

    /** A stack trace prints each of its lines with this. */
    @Override
    public void println(@Nullable Object line) {
        println(String.valueOf(line));
    }
}
