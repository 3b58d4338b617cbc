import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.sql.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * The recipe "A baseline from yesterday", by prefix, under a cluster's limits. The arguments are the number of prefixes and of quarters of an
 * hour, and perhaps a slice and the number of slices, so that it takes only every so many prefixes. Each prefix has one row in each quarter, and the query lists those that lack yesterday's right mean. It also weighs the
 * table's changes as a query's results, which is what console nodes would have to keep of a hidden query.
 *
 * <pre>java -Xmx6g -cp 'build/lib/*' benchmarks/long-windows/Yesterday.java 1000000 97 0 16</pre>
 */
public class Yesterday {
    static final long FIRST = 1_800_000_000L / 86_400 * 86_400;
    static final String STREAM = "CREATE STREAM pings (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, rtt_us BIGINT);";
    static int slice, slices = 1;

    public static void main(String[] args) throws Exception {
        int prefixes = Integer.parseInt(args[0]), quarters = Integer.parseInt(args[1]);
        if (args.length > 2) {
            slice = Integer.parseInt(args[2]);
            slices = Integer.parseInt(args[3]);
        }
        String recipe = Files.readString(Path.of("docs/recipes.md"))
                .replaceFirst("(?s).*(CREATE QUERY against_yesterday.*?);\\s*```.*", "$1")
                .replace("region", "prefix");
        QueryPlan plan = plan(recipe + " WHERE y.rtt_us IS NULL OR t.rtt_us - y.rtt_us <> 96 ORDER BY 1 LIMIT 20");
        for (int stage = 0; stage < plan.stages().size(); stage++)
            System.out.printf("stage %d: %s, splittable %s%n", stage, plan.stages().get(stage).scope(), plan.stages().get(stage).splittable());

        var run = ReferenceRun.asInCluster(plan, List.of("europe"), FIRST);
        double worst = 0;
        for (int second = 0; second < 900 * quarters; second++) {
            List<ReferenceRun.Input> input = second % 900 == 10 ? input(run.window(), prefixes, second / 900) : List.of();
            double began = millis();
            Rows rows = run.next(input);
            worst = Math.max(worst, millis() - began);
            if (rows.size() != (second > 86_400 || input.isEmpty() ? 0 : 20)) throw new AssertionError("wrong at second " + second);
        }
        System.gc();
        long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        System.out.printf("%d MiB, or %d bytes a key; the dearest window took %.0f ms%n", heap >> 20, heap / (prefixes / slices) / Math.min(96, quarters), worst);
        run.next(List.of());

        Rows sums = new ReferenceRun(plan("CREATE QUERY sums AS SELECT THIS_SECOND() AS ts, region, prefix, COUNT(*) AS sent, SUM(rtt_us) AS rtt_us FROM pings GROUP BY region, prefix"), List.of("europe"), FIRST)
                .next(input(FIRST, prefixes, 0));
        for (int round = 0; round < 5; round++) {
            double began = millis();
            int bytes = JsonRows.array(sums).length;
            if (round == 4) System.out.printf("as results, %d rows are %d bytes each, and take %.0f ms to render%n", sums.size(), bytes / sums.size(), millis() - began);
        }
    }

    static QueryPlan plan(String query) {
        return ((Planner.DeclaredQuery) new SqlPlanner().plan(List.of(), STREAM + query).getLast()).plan();
    }

    static List<ReferenceRun.Input> input(long window, int prefixes, int quarter) {
        var rows = new Rows(Schema.parse("ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, rtt_us BIGINT"));
        for (long prefix = slice; prefix < prefixes; prefix += slices) {
            rows.longs(0).add(1000 * window);
            rows.nets(1).add(new Net(0x2001L << 48 | prefix * 97 << 16, 0, Net.V6 + 48));
            rows.longs(2).add(prefix * 7919 % 200_000 + quarter);
        }
        return List.of(new ReferenceRun.Input("ams", "europe", "pings", List.of(Batch.of("p", 1000 * window, 1000 * window + 1000, false, rows))));
    }

    static double millis() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e6;
    }
}
