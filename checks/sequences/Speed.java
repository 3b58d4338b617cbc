import dev.braid.frame.*;
import dev.braid.operators.plan.Planner;
import dev.braid.sql.*;

/** The CPU time of a window of each query in a script, through all its stages, on rows like those of files.py. Takes the scripts' paths. */
void main(String[] scripts) throws Exception {
    var text = new StringBuilder();
    for (String script : scripts) text.append(Files.readString(Path.of(script)));
    List<Planner.Declaration> declared = new SqlPlanner().plan(List.of(), text.toString());
    var random = new SplittableRandom();
    var windows = new ArrayList<List<ReferenceRun.Input>>();
    for (long window = 0; window < 20; window++) {
        var inputs = new ArrayList<ReferenceRun.Input>();
        for (var declaration : declared) {
            if (!(declaration instanceof Planner.DeclaredStream(String name, var _, var stream))) continue;
            boolean pings = name.equals("measurements");
            var batches = new ArrayList<Batch>();
            for (int source = 0; source < 100; source++) {
                var rows = new Rows(stream.schema());
                for (int row = 0; row < (pings ? 4000 : 400); row++) {
                    long key = (long) Math.pow(200_000, random.nextDouble());
                    rows.longs(0).add(window * 1000 + random.nextInt(1000));
                    rows.nets(1).add(new Net(key << 40, 0, pings ? 32 : 24));
                    if (!pings) {
                        rows.texts(2).add("announce");
                        rows.longs(3).add(key % 70_000);
                        rows.texts(4).add("%d 6939 %d %d %d".formatted(random.nextInt(500), random.nextBoolean() ? 174 : 1299, key % 999, key % 70_000));
                    } else if (random.nextInt(4) == 0) rows.column(2).addNull();
                    else rows.longs(2).add((long) (1000 * Math.pow(300, random.nextDouble())));
                }
                batches.add(Batch.of("p" + source, window * 1000, window * 1000 + 1000, false, rows));
            }
            inputs.add(new ReferenceRun.Input("a", "r", name, batches));
        }
        windows.add(inputs);
    }
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    for (var declaration : declared) {
        if (!(declaration instanceof Planner.DeclaredQuery query)) continue;
        var millis = new ArrayList<Long>();
        for (int round = 0; round < 3; round++) {
            var run = ReferenceRun.asInCluster(query.plan(), List.of("r"), 0);
            long began = threads.getCurrentThreadCpuTime();
            windows.forEach(run::next);
            millis.add((threads.getCurrentThreadCpuTime() - began) / 1_000_000 / windows.size());
        }
        IO.println(query.name() + " " + millis);
    }
}
