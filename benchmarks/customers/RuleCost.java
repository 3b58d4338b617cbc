import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.sql.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.IntFunction;
import java.util.stream.*;

/** The CPU time that one customer's rules take in a window, in the engine alone, if all are met. Arguments: customers.sql, how many rules. */
public final class RuleCost {
    private static final long FIRST = 1_800_000_000L;
    private static final List<String> REGIONS = List.of("europe", "asia", "africa", "oceania", "america");

    public static void main(String[] arguments) throws Exception {
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of(arguments[0]));
        int count = Integer.parseInt(arguments[1]);
        for (int nameLength : List.of(10, 170))
            for (String kind : List.of("loss", "origin"))
                for (boolean isOnePrefix : List.of(true, false))
                    System.out.printf("%-6s %-13s names of %3d: %s%n", kind, isOnePrefix ? "one prefix" : "many prefixes", nameLength,
                            time(script + "INSERT INTO holdings VALUES ('c', '10.0.0.0/8'); INSERT INTO rules (customer, name, kind, prefix, threshold, origin_as) VALUES "
                                    + list(count, k -> "('c', '%s', '%s', '%s', 1, %d)".formatted(
                                            (k + "x".repeat(200)).substring(0, nameLength), kind, isOnePrefix ? "10.2.0.0/16" : net(k) + "0/24", k + 100))));
    }

    private static String net(int k) {
        return "10." + k / 256 + "." + k % 256 + ".";
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static String time(String script) throws Exception {
        var tables = new HashMap<String, TableEdit>();
        var parsers = new HashMap<String, BatchParser>();
        QueryPlan plan = null;
        for (Planner.Declaration declared : new SqlPlanner().plan(List.of(), script))
            switch (declared) {
                case Planner.DeclaredStream it -> parsers.put(it.name(), new BatchParser(it.stream().schema()));
                case Planner.DeclaredTable it -> tables.put(it.name(), new TableEdit(it.table(), FIRST - 1, 0, 1, Long.MAX_VALUE));
                case Planner.DeclaredChange it -> tables.get(it.name()).apply(it.change());
                case Planner.DeclaredQuery it -> plan = it.plan();
                default -> {}
            }
        ReferenceRun run = ReferenceRun.asInCluster(plan, REGIONS, FIRST);
        tables.forEach((name, table) -> run.fillTable(name, table.frames()));
        Map<String, String> rows = Map.of(
                "measurements", list(10_240, k -> "{\"target\":\"" + net(k) + "1\"}"),
                "route_changes", list(10_240, k -> "{\"peer\":\"p\",\"kind\":\"announce\",\"origin_as\":5,\"prefix\":\"" + net(k) + "0/24\"}"));
        long[] nanos = new long[45];
        int bytes = 0;
        for (int second = 0; second < nanos.length; second++) {
            var inputs = new ArrayList<ReferenceRun.Input>();
            String stream = second == 0 ? "route_changes" : "measurements";
            byte[] body = ("{\"source\":\"p\",\"rows\":[" + rows.get(stream) + "]}").getBytes();
            for (String region : REGIONS)
                inputs.add(new ReferenceRun.Input(region + "-site", region, stream, List.of(parsers.get(stream).json(body, 0, body.length, 1000 * run.window()).batch())));
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            bytes = run.nextDelivered(inputs).rowsJson().length;
            nanos[second] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
        }
        return Arrays.stream(nanos).skip(34).sorted().toArray()[5] / 1_000_000 + " ms, for " + bytes / 1000 + " kB of alerts";
    }
}
