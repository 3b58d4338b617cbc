package dev.braid.lab;

import dev.braid.lab.check.Check;
import dev.braid.lab.check.Period;
import dev.braid.lab.check.RunReport;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.RunRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Checks a run's records. Exits with 1 if a promise broke, and 3 if the lab fell behind.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "1..*", description = "Where the records are, at any depth.")
    private List<Path> directories = new ArrayList<>();

    @Option(names = "--plan", required = true, paramLabel = "DIR")
    private Path plan;

    @Option(
            names = "--seconds",
            paramLabel = "FROM:UNTIL",
            converter = SpanReader.class,
            description = "The windows to compare with DuckDB's. May be repeated.")
    private List<Period> seconds = new ArrayList<>();

    @Option(
            names = "--phase",
            paramLabel = "NAME=FROM:UNTIL",
            description = "Prints the figures of these seconds on their own.")
    private Map<String, String> phases = new LinkedHashMap<>();

    @Option(names = "--part", paramLabel = "I", description = "Compares only this part of them, counted from 0.")
    private int part;

    @Option(names = "--parts", paramLabel = "N", description = "How many machines share the comparing.")
    private int parts = 1;

    @Option(
            names = "--fault",
            paramLabel = "FROM:UNTIL",
            converter = SpanReader.class,
            description = "When a fault from outside was in force.")
    private List<Period> faults = new ArrayList<>();

    @Option(names = "--report", paramLabel = "FILE", description = "Writes the whole report as JSON.")
    private @Nullable Path reportFile;

    static final class SpanReader implements ITypeConverter<Period> {
        @Override
        public Period convert(String text) {
            return Period.parse(text);
        }
    }

    @Override
    public Integer call() throws IOException {
        if (part < 0 || part >= parts) throw new IOException("--part must be from 0 up to --parts");
        var check = new Check(Plan.read(plan), RunRecords.read(directories));
        faults.forEach(check::addFault);
        phases.forEach((name, span) -> check.addPhase(name, Period.parse(span)));
        if (seconds.isEmpty()) seconds.add(check.usualSpan());
        List<Period> compared =
                seconds.stream().map(span -> span.part(part, parts)).toList();
        RunReport report = check.run(compared, Path.of(System.getProperty("java.io.tmpdir")));
        if (reportFile != null) report.write(reportFile);
        report.print(System.out);
        return report.verdict().exitStatus();
    }
}
