import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.operators.vector.Limits;
import dev.braid.sql.SqlPlanner;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * One region's stage of several windows by prefix: its memory, its dearest window, and the cost of restoring it. The argument is the number of
 * prefixes. Long windows get rows only a few times in each pane, which fills them just as well.
 *
 * <pre>java -Xmx3g -cp 'build/lib/*' benchmarks/long-windows/PaneSpeed.java 10000</pre>
 */
public class PaneSpeed {
    static final long FIRST = 1_800_000_000L / (31 * 86_400) * (31 * 86_400);

    public static void main(String[] args) {
        int prefixes = Integer.parseInt(args[0]);
        for (int[] hop : new int[][] {{1, 60, 1}, {1, 600, 1}, {3600, 86_400, 600}, {60, 86_400, 30}, {86_400, 31 * 86_400, 7200}, {3600, 31 * 86_400, 1800}, {31 * 86_400, 31 * 86_400, 7200}})
            System.out.println(Limits.lifted(() -> time(prefixes, hop[0], hop[1], hop[2])));
    }

    static String time(int prefixes, int slide, int size, int stride) {
        QueryPlan plan = ((Planner.DeclaredQuery) new SqlPlanner().plan(List.of(), """
                CREATE STREAM m (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, rtt BIGINT);
                CREATE QUERY q AS SELECT region, prefix, COUNT(*) AS n, SUM(rtt), MAX(rtt)
                FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND) GROUP BY window_end, 1, 2 ORDER BY 4 DESC LIMIT 20
                """.formatted(slide, size)).getLast()).plan();
        CompiledQuery query = Engine.compile(plan);
        var random = new SplittableRandom(1);
        var frames = new byte[16][];
        for (int i = 0; i < frames.length; i++) {
            var rows = new Rows(Schema.parse("ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, rtt BIGINT"));
            for (int row = 0; row < 3 * prefixes; row++) {
                rows.longs(0).add(0);
                rows.nets(1).add(new Net(random.nextLong(prefixes) * 97 << 40, 0, 24));
                rows.longs(2).add(random.nextInt(200_000));
            }
            frames[i] = query.siteRunner(0, "europe", "ams").run(0, List.of(Batch.of("p", 0, 1000, false, rows)));
        }

        StageRunner runner = query.stageRunner(1, FIRST);
        double worst = 0;
        for (int second = 0; second < 2L * size - 1; second++) {
            boolean timed = second % stride == 0 || (second + 1) % slide == 0;
            double began = timed ? millis() : 0;
            if (second % stride == 0) runner.accept(0, frames[random.nextInt(frames.length)]);
            runner.advance();
            if (timed && second >= size - 1) worst = Math.max(worst, millis() - began);
            if (second > size + 20L * slide) break;
        }
        double began = millis();
        byte[] snapshot = runner.freeze().encode(0, 1);
        query.restore(1, List.of(snapshot)).finish();
        return "slide %7d s, size %7d s: %6.1f MiB, dearest window %4.0f ms; a snapshot of %5.1f MiB is made and restored in %5.0f ms"
                .formatted(slide, size, runner.stateBytes() / 1048576.0, worst, snapshot.length / 1048576.0, millis() - began);
    }

    static double millis() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e6;
    }
}
