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
    private static final int WINDOWS = 160;
    private static final int WARM_UP = 60;

    /** Arguments: two class paths, then any number of QUERY,DATA,SCALE,SITES,BATCH[,unreplicated]. */
    public static void main(String[] args) throws Exception {
        for (String setting : List.of(args).subList(2, args.length)) {
            long seed = System.nanoTime();
            List<IntFunction<long[]>> builds = List.of(load(args[0], setting, seed), load(args[1], setting, seed));
            var latest = new long[2][];
            var warm = new long[2][];
            for (int window = 0; window < WINDOWS; window++) {
                for (int turn = window; turn < window + 2; turn++) latest[turn % 2] = builds.get(turn % 2).apply(window);
                if (latest[0][0] != latest[1][0]) throw new AssertionError("the builds differ in window " + window);
                if (window == WARM_UP - 1) warm = latest.clone();
            }
            double rows = 400_000.0 * Integer.parseInt(setting.split(",")[2]) * (WINDOWS - WARM_UP);
            var line = new StringBuilder("%-44s ns a row by stage:".formatted(setting));
            for (int i = 1; i < latest[0].length; i++)
                line.append("  %.1f > %.1f".formatted((latest[0][i] - warm[0][i]) / rows, (latest[1][i] - warm[1][i]) / rows));
            System.out.println(line);
        }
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

    /** For each window, gives a hash of its frames and then each stage's time so far. */
    public static final class Build implements IntFunction<long[]> {
        private final Workload workload;
        private final Stages stages;
        private final boolean unreplicated;

        public Build(String[] setting, long seed) throws Exception {
            unreplicated = setting.length > 5;
            workload = new Workload(setting[1], Integer.parseInt(setting[2]), Integer.parseInt(setting[3]), Integer.parseInt(setting[4]), seed);
            stages = new Stages(Stages.plan(setting[0]), unreplicated);
        }

        @Override
        public long[] apply(int window) {
            var result = stages.runWindow(Workload.FIRST_WINDOW + window, workload.draw(window));
            var outcome = new long[1 + stages.stageNanos.length];
            for (byte[] frame : unreplicated ? List.of(dev.braid.frame.JsonRows.array(result)) : stages.frames())
                outcome[0] = 31 * outcome[0] + Arrays.hashCode(frame);
            System.arraycopy(stages.stageNanos, 0, outcome, 1, stages.stageNanos.length);
            return outcome;
        }
    }
}
