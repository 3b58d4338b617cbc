import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.sql.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.IntFunction;
import java.util.stream.*;

/**
 * The CPU time that one customer's rules take in a window, in the engine alone, if all are met. Five regions each measure 65,536 prefixes.
 * Arguments: customers.sql, how many rules, and optionally a part of a case's name.
 */
public final class RuleCost {
    private static final long FIRST = 1_800_000_000L;
    private static final int PREFIXES = 65_536;
    private static final List<String> REGIONS = List.of("europe", "asia", "africa", "oceania", "america");

    private record Case(String name, String kind, String holding, int nameLength, IntFunction<String> prefix) {}

    private static final List<Case> CASES = List.of(
            new Case("nothing measured", "loss", "11.0.0.0/8", 10, _ -> "11.0.0.0/24"),
            new Case("one prefix", "loss", "10.0.0.0/8", 10, _ -> "10.2.0.0/16"),
            new Case("own prefixes", "loss", "10.0.0.0/8", 10, k -> net(k) + "0/24"),
            new Case("long names", "loss", "10.0.0.0/8", 170, k -> net(k) + "0/24"),
            new Case("origins", "origin", "10.0.0.0/8", 170, k -> net(k) + "0/24"),
            new Case("nested, all held", "loss", "0.0.0.0/0", 10, RuleCost::nested),
            new Case("nested, not held", "loss", "11.0.0.0/8", 10, RuleCost::nested));

    public static void main(String[] arguments) throws Exception {
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of(arguments[0]));
        int count = Integer.parseInt(arguments[1]);
        for (Case each : CASES) {
            if (arguments.length > 2 && !each.name.contains(arguments[2])) continue;
            String rules = list(count, k -> "('c', '%s', '%s', '%s', 1, %d)".formatted(
                    ("x".repeat(200) + k).substring(200 + Integer.toString(k).length() - each.nameLength), each.kind, each.prefix.apply(k), k + 100));
            System.out.printf("%-18s %s%n", each.name, time(script + "INSERT INTO holdings VALUES ('c', '" + each.holding
                    + "'); INSERT INTO rules (customer, name, kind, prefix, threshold, origin_as) VALUES " + rules));
        }
    }

    private static String net(int k) {
        return "10." + k / 256 + "." + k % 256 + ".";
    }

    /** The prefixes around 10.0.0.0/8, and then its halves, its quarters and so on. */
    private static String nested(int k) {
        if (k < 8) return (10 >> 8 - k << 8 - k) + ".0.0.0/" + k;
        int depth = 31 - Integer.numberOfLeadingZeros(k - 7);
        return net(k - 7 - (1 << depth) << 16 - depth) + "0/" + (8 + depth);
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
                case Planner.DeclaredTable it -> tables.put(it.name(), new TableEdit(it.table(), FIRST - 1, Long.MAX_VALUE));
                case Planner.DeclaredChange it -> tables.get(it.name()).apply(it.change());
                case Planner.DeclaredQuery it -> plan = it.plan();
                default -> {}
            }
        ReferenceRun run = ReferenceRun.asInCluster(plan, REGIONS, FIRST);
        tables.forEach((name, table) -> run.fillTable(name, table.frames()));
        Map<String, String> rows = Map.of(
                "measurements", list(PREFIXES, k -> "{\"target\":\"" + net(k) + "1\"}"),
                "route_changes", list(10_240, k -> "{\"peer\":\"p\",\"kind\":\"announce\",\"origin_as\":5,\"prefix\":\"" + net(k) + "0/24\"}"));
        long[] nanos = new long[45];
        int bytes = 0;
        for (int second = 0; second < nanos.length; second++) {
            var inputs = new ArrayList<ReferenceRun.Input>();
            String stream = second == 0 ? "route_changes" : "measurements";
            byte[] body = ("{\"source\":\"p\",\"rows\":[" + rows.get(stream) + "]}").getBytes();
            Batch batch = parsers.get(stream).json(body, 0, body.length, 1000 * run.window()).batch();
            for (String region : REGIONS) inputs.add(new ReferenceRun.Input(region + "-site", region, stream, List.of(batch)));
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            bytes = run.nextDelivered(inputs).rowsJson().length;
            nanos[second] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
        }
        return Arrays.stream(nanos).skip(34).sorted().toArray()[5] / 1_000_000 + " ms, for " + bytes / 1000 + " kB of alerts";
    }
}
