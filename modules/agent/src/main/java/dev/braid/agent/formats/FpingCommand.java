package dev.braid.agent.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The command that writes to the agent. Its output alone may never show that it is cumulative. See journal/agent-vouching.md. */
public final class FpingCommand {
    /** It may be among the arguments of ssh or sudo. */
    private static final Pattern WITH_REPORTS =
            Pattern.compile("fping6? [^|;&]*?(?:-\\w*Q|--squiet)[ =]*[\\d.]+(,cumulative)?");

    private FpingCommand() {}

    /**
     * Whether a process's pipeline runs {@code fping -Q N,cumulative}, and no other {@code fping -Q}. A pipeline is in one process group.
     * Its pipes can't be followed, since fping's privileges hide its open files.
     */
    public static boolean isCumulativeBeside(ProcessHandle reader) {
        String group = groupOf(reader);
        List<MatchResult> commands = ProcessHandle.allProcesses()
                .filter(process -> groupOf(process).equals(group))
                .flatMap(process -> WITH_REPORTS
                        .matcher(read(process, "cmdline").replace('\0', ' '))
                        .results())
                .toList();
        return !commands.isEmpty() && commands.stream().allMatch(command -> command.group(1) != null);
    }

    /** The third field after the process's name. */
    private static String groupOf(ProcessHandle process) {
        return read(process, "stat").replaceFirst("(?s).*\\) \\S+ \\S+ (\\S+).*", "$1");
    }

    /** Empty for a process that has ended meanwhile. */
    private static String read(ProcessHandle process, String file) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), file), ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
