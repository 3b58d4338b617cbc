import java.io.File;
import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.function.IntFunction;

/**
 * Runs two builds in one JVM, turn about in each window, so that a busy machine slows both alike. With a cluster's
 * frames, they must give the same bytes at every stage.
 */
public final class Versus {
    private static final List<String> PARTS = List.of("site", "region", "global", "all");
    private static final int WINDOWS = Integer.getInteger("windows", 160);
    private static final int WARM_UP = WINDOWS * 3 / 8;

    /** Arguments: two class paths, then any number of QUERY,DATA,SCALE,SITES,BATCH[,unreplicated]. QUERY may be a script. */
    public static void main(String[] args) throws Exception {
        for (String setting : List.of(args).subList(2, args.length)) {
            long seed = System.nanoTime();
            List<IntFunction<long[]>> builds = List.of(load(args[0], setting, seed), load(args[1], setting, seed));
            var outcomes = new long[2][WINDOWS][];
            for (int window = 0; window < WINDOWS; window++) {
                for (int turn = window; turn < window + 2; turn++) outcomes[turn % 2][window] = builds.get(turn % 2).apply(window);
                if (outcomes[0][window][0] != outcomes[1][window][0]) throw new AssertionError("the builds differ in window " + window);
            }
            double rows = 400_000.0 * Integer.parseInt(setting.split(",")[2]);
            var line = new StringBuilder("%-44s ns a row:".formatted(setting));
            for (int i = 1; i < outcomes[0][0].length; i++)
                line.append("  %s %.1f > %.1f".formatted(PARTS.get(i - 1), mean(outcomes[0], i) / rows, mean(outcomes[1], i) / rows));
            System.out.println(line);
        }
    }

    private static double mean(long[][] outcomes, int part) {
        return (outcomes[WINDOWS - 1][part] - outcomes[WARM_UP - 1][part]) / (double) (WINDOWS - WARM_UP);
    }

    @SuppressWarnings("unchecked")
    private static IntFunction<long[]> load(String classPath, String setting, long seed) throws Exception {
        var urls = new ArrayList<URL>();
        for (String entry : (System.getProperty("java.class.path") + File.pathSeparator + classPath).split(File.pathSeparator))
            urls.add(Path.of(entry).toUri().toURL());
        var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        Thread.currentThread().setContextClassLoader(loader);
        return (IntFunction<long[]>) loader.loadClass("Versus$Build").getConstructors()[0].newInstance(setting.split(","), seed);
    }

    /** For each window, gives a hash of its frames and then the time so far of each of the PARTS. */
    public static final class Build implements IntFunction<long[]> {
        private final Workload workload;
        private final List<Stages> jobs = new ArrayList<>();
        private final boolean unreplicated;

        public Build(String[] setting, long seed) throws Exception {
            unreplicated = setting.length > 5;
            workload = new Workload(setting[1], Integer.parseInt(setting[2]), Integer.parseInt(setting[3]), Integer.parseInt(setting[4]), seed);
            if (!setting[0].endsWith(".sql")) jobs.add(new Stages(Stages.plan(setting[0]), unreplicated));
            else for (var family : SharedSpeed.families(setting[0])) jobs.add(new Stages(SharedSpeed.fused(family), false));
        }

        @Override
        public long[] apply(int window) {
            Workload.Window input = workload.draw(window);
            var outcome = new long[1 + PARTS.size()];
            for (Stages stages : jobs) {
                int count = stages.plan.stages().size() - 1;
                if (unreplicated) outcome[0] = Arrays.hashCode(dev.braid.frame.JsonRows.array(stages.runWindow(Workload.FIRST_WINDOW + window, input)));
                else {
                    stages.runStages(Workload.FIRST_WINDOW + window, input, count);
                    for (byte[] frame : stages.frames()) outcome[0] = 31 * outcome[0] + Arrays.hashCode(frame);
                }
                for (int stage = 0; stage < count; stage++) {
                    outcome[1 + stages.plan.stages().get(stage).scope().ordinal()] += stages.stageNanos[stage];
                    outcome[PARTS.size()] += stages.stageNanos[stage];
                }
            }
            return outcome;
        }
    }
}
