package dev.braid.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which processors each node may use. With some of its own, a node is as busy as it would be on a machine of that size. */
final class Processors {
    private static final String ALLOWED = "Cpus_allowed_list:";

    private final List<@Nullable String> byNode = new ArrayList<>();

    private Processors() {}

    /**
     * @param cpus a list such as {@code 0-2,5}, or null for all that the lab may use
     * @param each how many a node gets, dealt out in turn, or 0 if the nodes share them all
     */
    static Processors divide(@Nullable String cpus, int nodes, int each) throws IOException {
        var processors = new Processors();
        List<Integer> all = each <= 0 ? List.of() : parse(cpus == null ? allowed() : cpus);
        for (int node = 0; node < nodes; node++)
            processors.byNode.add(
                    each <= 0
                            ? cpus
                            : IntStream.range(node * each, (node + 1) * each)
                                    .mapToObj(turn -> String.valueOf(all.get(turn % all.size())))
                                    .collect(Collectors.joining(",")));
        return processors;
    }

    /** A list for {@code taskset}, or null for any. */
    @Nullable
    String of(int node) {
        return byNode.get(node);
    }

    private static String allowed() throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/self/status")))
            if (line.startsWith(ALLOWED))
                return line.substring(ALLOWED.length()).strip();
        throw new IOException("this system doesn't say which processors there are, so give --cpus");
    }

    private static List<Integer> parse(String list) throws IOException {
        var all = new ArrayList<Integer>();
        for (String range : list.split(",", -1)) {
            if (!range.matches("\\d{1,4}(-\\d{1,4})?"))
                throw new IOException(list + " is no list of processors, such as 0-2,5");
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(all::add);
        }
        if (all.isEmpty()) throw new IOException(list + " names no processor");
        return all;
    }
}
