package dev.braid.runner;

import dev.braid.agent.formats.TextValues;
import dev.braid.operators.Result;
import dev.braid.operators.function.FunctionCaller;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Progress;
import dev.braid.platform.Tool;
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
        var runs = new LinkedHashMap<String, QueryRun>();
        for (String name : scripts.withInputs(plans.keySet()))
            runs.put(name, new QueryRun(name, scripts, timeline, leftOut, clusterLimits, first, last));
        runs.values().forEach(run -> run.readFrom(runs));

        var functions = new FunctionCaller();
        var progress = new Progress("Computed", last - first + 1);
        for (long window = first; window <= last && !out.checkError(); window++) {
            for (Map.Entry<String, QueryRun> run : runs.entrySet()) {
                QueryRun.Given given = run.getValue().next(window, functions);
                if (plans.get(run.getKey()) instanceof QueryPlan plan)
                    print(run.getKey(), plan.latenessWindows(), window, given, out);
            }
            progress.add(1);
        }
    }

    private void print(String name, long lateness, long window, QueryRun.Given given, PrintWriter out) {
        Result result = given.result();
        List<String> without = given.marks().leftOutSites();
        String rows = new String(result.rowsJson(), StandardCharsets.UTF_8);
        if (skipEmpty && rows.equals("[]")) return;
        out.print("{\"query\":\"" + name + "\",\"window\":" + window + ",\"late\":false,\"missing_sources\":0"
                + (given.marks().partial() ? ",\"partial\":true" : "")
                + (lateness > 0 ? ",\"allowed_lateness_ms\":" + Windows.startMillis(lateness) : "")
                + (without.isEmpty() ? "" : ",\"left_out_sites\":" + LeftOutSites.json(without))
                + (result.moreRows() > 0 ? ",\"more_rows\":" + result.moreRows() : "")
                + ",\"rows\":" + rows + "}\n");
    }
}
