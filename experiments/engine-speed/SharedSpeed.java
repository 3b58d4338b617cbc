import dev.braid.operators.codec.Bundles;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.share.Candidate;
import dev.braid.operators.share.SharedPlan;
import dev.braid.sql.SqlPlanner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/** Runs a set of queries alone and shared, turn about in each window, and checks that their frames are the same. */
public final class SharedSpeed {
    private record Job(Stages stages, List<Stages> members) {}

    /** A script to follow examples/lanternet.sql, the data, the sites, the batch size and the windows. */
    public static void main(String[] args) throws Exception {
        var jobs = new ArrayList<Job>();
        for (List<QueryPlan> plans : families(args[0])) {
            QueryPlan fused = fused(plans);
            jobs.add(new Job(new Stages(fused, false), plans.stream().map(plan -> new Stages(plan, false)).toList()));
            if (Boolean.getBoolean("explain")) System.out.print(PlanText.describe(fused));
        }
        var workload = new Workload(args[1], 1, Integer.parseInt(args[2]), Integer.parseInt(args[3]), 1);
        int windows = Integer.parseInt(args[4]);
        boolean compare = !Boolean.getBoolean("sharedOnly");
        for (int index = 0; index < windows; index++) {
            Workload.Window input = workload.draw(index);
            for (Job job : jobs) {
                if (index == windows / 2) forget(job);
                run(job, Workload.FIRST_WINDOW + index, input, compare);
            }
        }
        int timed = windows - windows / 2;
        for (Job job : jobs)
            System.out.printf("%2d queries: alone %s | shared %s%n", job.members().size(), costs(job.members(), timed), costs(List.of(job.stages()), timed));
        System.out.printf("all:        alone %s | shared %s%n",
                costs(jobs.stream().flatMap(job -> job.members().stream()).toList(), timed), costs(jobs.stream().map(Job::stages).toList(), timed));
    }

    static List<List<QueryPlan>> families(String file) throws Exception {
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of(file));
        var families = new LinkedHashMap<Object, List<QueryPlan>>();
        for (Planner.Declaration it : new SqlPlanner().plan(List.of(), script))
            if (it instanceof Planner.DeclaredQuery query) {
                String family = new Candidate(query.plan(), 0).family();
                families.computeIfAbsent(family == null ? query : family, _ -> new ArrayList<>()).add(query.plan());
            }
        return List.copyOf(families.values());
    }

    static QueryPlan fused(List<QueryPlan> plans) {
        return plans.size() == 1 ? plans.getFirst() : SharedPlan.of(plans.stream().map(plan -> new Candidate(plan, 0)).toList());
    }

    /** Final stages are the same either way, and are left out. */
    private static void run(Job job, long window, Workload.Window input, boolean compare) {
        List<Stage> stages = job.stages().plan.stages();
        job.stages().runStages(window, input, stages.size() - 1);
        for (int i = 0; i < job.members().size() && compare; i++) {
            Stages alone = job.members().get(i);
            alone.runStages(window, input, stages.size() - 1);
            for (Stage.Edge edge : stages.getLast().inputs())
                for (int part = 0; part < alone.frames(edge.from()).size(); part++) {
                    byte[] shared = job.stages().frames(edge.from()).get(part);
                    if (job.members().size() > 1) shared = Bundles.split(shared).get(i);
                    if (!Arrays.equals(shared, alone.frames(edge.from()).get(part))) throw new AssertionError("a frame differs in window " + window);
                }
        }
    }

    private static void forget(Job job) {
        var all = new ArrayList<>(job.members());
        all.add(job.stages());
        for (Stages stages : all) {
            Arrays.fill(stages.stageNanos, 0);
            Arrays.fill(stages.frameBytes, 0);
        }
    }

    private static String costs(List<Stages> all, int windows) {
        var nanos = new double[Stage.Scope.values().length];
        var bytes = new double[nanos.length];
        for (Stages stages : all)
            for (int index = 0; index < stages.stageNanos.length; index++) {
                int scope = stages.plan.stages().get(index).scope().ordinal();
                nanos[scope] += stages.stageNanos[index] / (400_000.0 * windows);
                bytes[scope] += stages.frameBytes[index] / (1000.0 * windows);
            }
        return "%5.0f ns a row (site %4.0f, region %4.0f, global %4.0f), kB from sites %6.0f, from regions %6.0f"
                .formatted(Arrays.stream(nanos).sum(), nanos[0], nanos[1], nanos[2], bytes[0], bytes[1]);
    }
}
