import dev.braid.frame.*;
import dev.braid.operators.plan.QueryPlan;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Times one query's stages on one thread, and checks every window. */
public final class EngineSpeed implements Callable<Integer> {
    @Option(names = "--query") String name = "anomalies";
    @Option(names = "--data") String data = "peers";
    @Option(names = "--scale") int scale = 1;
    @Option(names = "--sites") int sites = 60;
    @Option(names = "--batch") int batchRows = 25;
    @Option(names = "--windows") int windows = 100;
    @Option(names = "--rounds") int rounds = 4;
    @Option(names = "--unreplicated") boolean unreplicated;
    @Option(names = "--stages") boolean showStages;

    private Stages stages;

    public static void main(String[] args) {
        System.exit(new CommandLine(new EngineSpeed()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        QueryPlan plan = Stages.plan(name);
        var workload = new Workload(data, scale, sites, batchRows, System.nanoTime());
        var oracle = new Oracle(workload);
        var input = new ArrayList<Workload.Window>();
        var expected = new ArrayList<List<List<Object>>>();
        long rows = 0;
        for (int index = 0; index < windows; index++) {
            Workload.Window drawn = workload.draw(index);
            expected.add(List.copyOf(oracle.next(name, drawn)));
            input.add(new Workload.Window(null, null, null, null, drawn.measured(), drawn.routed()));
            rows += drawn.rtts().length;
        }
        oracle = null;
        System.gc();
        var rates = new ArrayList<String>();
        for (int round = 0; round < rounds; round++) {
            long started = processNanos();
            runRound(plan, input, expected);
            rates.add("%.1f".formatted(rows * 1e3 / (processNanos() - started)));
        }
        if (showStages) stages.show(rows, windows);
        System.out.printf(
                "%s, %s data x%d, %d sites, batches of %d%s: %s million rows per CPU-second, cold round first%n",
                name, data, scale, sites, batchRows, unreplicated ? ", unreplicated" : "", String.join(" ", rates));
        return 0;
    }

    /** Starts with new runners, so nothing but compiled code is left from the round before. */
    private void runRound(QueryPlan plan, List<Workload.Window> input, List<List<List<Object>>> expected) {
        stages = new Stages(plan, unreplicated);
        for (int index = 0; index < input.size(); index++) {
            Rows result = stages.runWindow(Workload.FIRST_WINDOW + index, input.get(index));
            if (!boxed(result).equals(expected.get(index)))
                throw new AssertionError("window " + index + " gave " + boxed(result) + ", not " + expected.get(index));
        }
    }

    /** Of all threads, so the collector and the compiler count. */
    private static long processNanos() {
        return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }

    private static List<List<Object>> boxed(Rows rows) {
        var boxed = new ArrayList<List<Object>>();
        for (int row = 0; row < rows.size(); row++) {
            var values = new ArrayList<Object>();
            for (int c = 0; c < rows.schema().size(); c++)
                values.add(rows.column(c).isNull(row) ? null : switch (rows.column(c)) {
                    case LongColumn longs -> longs.get(row);
                    case TextColumn texts -> texts.get(row);
                    case NetColumn nets -> nets.get(row);
                });
            boxed.add(values);
        }
        return boxed;
    }
}
