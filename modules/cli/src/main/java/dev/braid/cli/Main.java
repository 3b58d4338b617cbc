package dev.braid.cli;

import dev.braid.operators.plan.SqlException;
import dev.braid.platform.Release;
import dev.braid.platform.Tool;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code braid} command. */
@Command(
        name = "braid",
        description = "A wide-area stream processor.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        if (String.join("", arguments).contains("\uFFFD")) {
            System.err.println(
                    "braid: an argument has letters that could not be decoded; give it as UTF-8, and set LC_ALL=C.UTF-8");
            System.exit(2);
        }
        var output = new StandardOutput();
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        var braid = new CommandLine(new Main());
        braid.getCommandSpec().version("Braid " + Release.VERSION, Formats.OWN.toString());
        toolsFor(arguments.length == 0 ? "" : arguments[0]).forEach(tool -> braid.addSubcommand(tool.get()));
        // Only now, or every subcommand would inherit it.
        braid.getCommandSpec().usageMessage().footer("", "bin/braid also has: build, test, release");
        braid.setOut(new PrintWriter(output, true, StandardCharsets.UTF_8));
        braid.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler((failure, command, _) -> {
            String cause = causeForUser(failure);
            if (cause == null) throw failure;
            if (output.failure() == null)
                command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + cause);
            return 2;
        });
        int status = braid.execute(arguments);
        braid.getOut().flush();
        if (output.failure() instanceof IOException cause) {
            System.err.println("braid: the output is cut short: " + cause.getMessage());
            status = 2;
        }
        System.exit(status);
    }

    /** Only the tool that was named, so that a node loads nothing of the others; or all of them, for help. */
    private static List<ServiceLoader.Provider<Tool>> toolsFor(String name) {
        var tools = ServiceLoader.load(Tool.class);
        return tools.stream()
                .filter(tool -> tool.type().getAnnotation(Command.class).name().equals(name))
                .findFirst()
                .map(List::of)
                .orElseGet(() -> tools.stream().toList());
    }

    /** Null for a bug, which gets its stack trace. */
    private static @Nullable String causeForUser(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case UncheckedIOException wrapper -> causeForUser(Objects.requireNonNull(wrapper.getCause()));
            case IOException _, MalformedException _, SqlException _ ->
                Objects.requireNonNullElse(failure.getMessage(), failure.toString());
            default -> null;
        };
    }
}
