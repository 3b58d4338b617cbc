import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;

/** What the site stage of anomalies costs whole, divided from its frame, and written by range. Usage: SliceSpeed DATA */
class SliceSpeed {
    public static void main(String[] arguments) throws Exception {
        CompiledQuery query = Engine.compile(Stages.plan("anomalies"));
        var workload = new Workload(arguments[0], 1, 1, 250, 1);
        var windows = IntStream.range(0, 10).mapToObj(index -> workload.draw(index).measured().getFirst()).toList();
        SiteRunner runner = query.siteRunner(0, "europe", "ams");
        for (int round = 0; round < 8; round++) {
            var nanos = new long[3];
            for (int way = 0; way < 3; way++)
                for (int index = 0; index < windows.size(); index++) {
                    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    byte[] frame = runner.encoders(Workload.FIRST_WINDOW + index, windows.get(index), KeyRange.ALL.split(way == 2 ? 4 : 1)).stream().map(part -> part.get()).toList().getFirst();
                    if (way == 1) query.slice(0, frame, 4);
                    nanos[way] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
                }
            System.out.printf("ms a window: whole %.1f, from the frame %.1f, by range %.1f%n", nanos[0] / 1e7, nanos[1] / 1e7, nanos[2] / 1e7);
        }
    }
}
