package dev.braid.runner;

import dev.braid.agent.formats.TextValues;
import dev.braid.frame.JsonRows;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.Result;
import dev.braid.operators.function.FunctionCaller;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Progress;
import dev.braid.platform.Tool;
import dev.braid.sql.ReferenceRun;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid run}. */
@Command(name = "run", description = "Run queries over files, in one process, and print each window as a line of JSON.")
public final class RunCommand implements Tool {
    /** Input that spans more than a month is more likely to hold a wrong timestamp than to be meant. */
    private static final long MOST_WINDOWS_UNASKED = 31 * 24 * 3600;

    private record Variant(String query, long lateness, List<String> without) {}

    @Spec
    CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "SQL_FILE", description = "Scripts that declare streams and queries.")
    List<Path> scriptFiles;

    @Option(
            names = "--input",
            paramLabel = InputFile.SYNTAX,
            description = "Rows as JSON lines or CSV, or batches as an export or in binary. FILE may be a directory, "
                    + "or - for standard input. Give it once for each file.")
    List<String> inputs = new ArrayList<>();

    @Option(names = "--query", paramLabel = "NAME", description = "Run only this query. May be given several times.")
    List<String> queryNames = new ArrayList<>();

    @Option(names = "--from", paramLabel = "WINDOW", description = "The first window. Earlier input counts as empty.")
    @Nullable
    Long from;

    @Option(names = "--to", paramLabel = "WINDOW", description = "The last window.")
    @Nullable
    Long to;

    @Option(names = "--skip-empty", description = "Leave out the windows that have no rows.")
    boolean skipEmpty;

    @Option(names = "--cluster-limits", description = "Cut a large result short, as a cluster does.")
    boolean clusterLimits;

    @Option(
            names = "--count-late",
            description =
                    "Count the rows that reached the cluster too late for their windows, or that it left out with their site.")
    boolean countLate;

    @Option(names = "--explain", description = "Print the stages of each query instead of running it.")
    boolean explain;

    @Option(
            names = "--time-pattern",
            description = "The form of times that don't start with the year, such as 'dd/MM/yyyy HH:mm'.")
    @Nullable
    String timePattern;

    @Option(names = "--zone", defaultValue = "UTC", description = "The zone of times that name none. Default: UTC.")
    ZoneId zone;

    private final FunctionCaller functions = new FunctionCaller();

    @Override
    public Integer call() throws IOException {
        Scripts scripts = Scripts.plan(scriptFiles);
        var plans = new LinkedHashMap<String, QueryPlan>();
        for (String name : queryNames.isEmpty() ? scripts.queries().keySet() : queryNames)
            plans.put(name, scripts.query(name));
        PrintWriter out = spec.commandLine().getOut();
        if (explain) plans.forEach((name, plan) -> out.println("query " + name + "\n" + PlanText.describe(plan)));
        else run(scripts, plans, read(scripts), out);
        out.flush();
        return 0;
    }

    private Timeline read(Scripts scripts) throws IOException {
        if (inputs.isEmpty()) throw new MalformedException("give the rows with --input " + InputFile.SYNTAX);
        if (from != null && to != null && from > to) throw new MalformedException("--from is after --to");
        var timeline = new Timeline(from == null ? 0 : from, to == null ? Long.MAX_VALUE : to, countLate);
        List<InputFile> files = inputs.stream().map(InputFile::parse).toList();
        long bytes = 0;
        for (InputFile file : files)
            for (Path part : file.parts()) bytes += part.toFile().length();
        var progress = new Progress("Read", bytes);
        for (InputFile file : files)
            new InputReader(file, scripts.stream(file.stream()), new TextValues(timePattern, zone, true), timeline)
                    .read(progress);
        return timeline;
    }

    private void run(Scripts scripts, Map<String, QueryPlan> plans, Timeline timeline, PrintWriter out) {
        if (timeline.windows().isEmpty() && (from == null || to == null))
            throw new MalformedException("the input has no rows"
                    + (from == null && to == null ? "" : " in these windows, which count seconds"));
        long first = from != null ? from : timeline.windows().first();
        long last = to != null ? to : timeline.windows().last();
        if ((from == null || to == null) && last - first > MOST_WINDOWS_UNASKED)
            throw new MalformedException("the input runs from window " + first + " to " + last
                    + ", over 31 days; if no timestamp is wrong, give both --from and --to");
        LeftOutSites leftOut = countLate ? new LeftOutSites() : timeline.leftOut;
        // A window that leaves a site out has none of its history either, and later ones have all of it again.
        var runs = new LinkedHashMap<Variant, ReferenceRun>();
        plans.forEach((name, plan) -> {
            for (List<String> sites : leftOut.within(name, first, last))
                runs.put(
                        new Variant(name, plan.latenessWindows(), sites),
                        clusterLimits
                                ? ReferenceRun.asInCluster(plan, timeline.regions(), first)
                                : new ReferenceRun(plan, timeline.regions(), first));
        });
        runs.values().forEach(scripts::fillTables);
        runs.forEach((variant, run) -> {
            if (timeline.latestFrom(variant.query()) < first) run.lackOlderRowsOfTables();
        });
        var progress = new Progress("Computed", last - first + 1);
        for (long window = first; window <= last && !out.checkError(); window++) {
            runs.forEach((variant, run) ->
                    printNext(variant, run, timeline.inputs(run.window(), variant.lateness(), first), leftOut, out));
            progress.add(1);
        }
    }

    private void printNext(
            Variant variant, ReferenceRun run, List<ReferenceRun.Input> all, LeftOutSites leftOut, PrintWriter out) {
        String name = variant.query();
        List<String> without = variant.without();
        List<ReferenceRun.Input> inputs =
                all.stream().filter(input -> !without.contains(input.site())).toList();
        long window = run.window();
        try {
            Result result = functions.run(
                    () -> false,
                    () -> clusterLimits ? run.nextDelivered(inputs) : new Result(JsonRows.array(run.next(inputs)), 0));
            String rows = new String(result.rowsJson(), StandardCharsets.UTF_8);
            if (!without.equals(leftOut.of(name, window)) || (skipEmpty && rows.equals("[]"))) return;
            out.print("{\"query\":\"" + name + "\",\"window\":" + window + ",\"late\":false,\"missing_sources\":0"
                    + (run.isPartial(window) ? ",\"partial\":true" : "")
                    + (variant.lateness() > 0
                            ? ",\"allowed_lateness_ms\":" + Windows.startMillis(variant.lateness())
                            : "")
                    + (without.isEmpty() ? "" : ",\"left_out_sites\":" + LeftOutSites.json(without))
                    + (result.moreRows() > 0 ? ",\"more_rows\":" + result.moreRows() : "") + ",\"rows\":" + rows
                    + "}\n");
        } catch (QueryLimitException e) {
            throw new MalformedException(name + " stopped at window " + window + ": " + e.getMessage());
        }
    }
}
