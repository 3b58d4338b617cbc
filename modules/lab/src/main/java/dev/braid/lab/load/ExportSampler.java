package dev.braid.lab.load;

import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.Step;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Asks each ingest node for a sample of windows, and has the replies compared with what was sent. */
final class ExportSampler {
    private static final int WINDOWS_PER_REQUEST = 2;
    private static final long LEAST_PATIENCE_MILLIS = 5000;

    private final Plan plan;
    private final Clock clock;
    private final String token;
    private final Findings findings;
    private final List<PlannedSource> sources;
    private final long deadlineMillis;

    ExportSampler(Plan plan, Clock clock, String token, Findings findings) {
        this.plan = plan;
        this.clock = clock;
        this.token = token;
        this.findings = findings;
        sources = PlannedSource.allOf(plan);
        deadlineMillis = System.currentTimeMillis() + 1000L * plan.scenario().drain();
    }

    /** Returns how many batches were found as they should be. */
    long run(List<LoadRecord.Sent> sent, long endMillis) throws InterruptedException {
        var byLog = new TreeMap<String, List<LoadRecord.Sent>>();
        for (LoadRecord.Sent one : sent) {
            PlannedSource source = sources.get(one.source());
            if (one.batches() > 0)
                byLog.computeIfAbsent(source.site().name() + " " + source.stream(), _ -> new ArrayList<>())
                        .add(one);
        }
        List<Long> ranges = sample(sent.size(), endMillis);
        var maker = new RowMaker(plan.scenario(), clock);
        long found = 0;
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (List<LoadRecord.Sent> log : byLog.values()) {
                var comparison = new ExportComparison(sources, log, clock, maker, findings);
                // A node exports all of its site's trios, so one trio's members are asked, and hosts choose
                // differently.
                PlannedSource any = sources.get(log.getFirst().source());
                int answering = 0;
                for (Plan.Node node : any.ingestNodes()) {
                    OptionalLong atNode = readAll(http, node, any.stream(), ranges, comparison);
                    found += atNode.orElse(0);
                    if (atNode.isPresent()) answering++;
                }
                if (answering == 0)
                    findings.add(Promise.EXPORT, "no node exports " + any.site().name());
            }
        }
        return found;
    }

    /** The first windows of ranges: those around each step, where a loss is likeliest, then others at random. */
    private List<Long> sample(int sourceCount, long endMillis) {
        Scenario scenario = plan.scenario();
        double rowsPerRange = 3.0
                * WINDOWS_PER_REQUEST
                * sourceCount
                * scenario.probes().rowsPerSecond()
                / scenario.probes().count();
        var others = new ArrayList<Long>();
        for (long w = clock.firstWindow(); w <= endMillis / 1000; w += WINDOWS_PER_REQUEST) others.add(w);
        Collections.shuffle(others, new SplittableRandom(scenario.seed()));
        Stream<Double> faults = Stream.concat(
                scenario.steps().stream().map(Step::at),
                scenario.probes().exportAt().stream().map(Integer::doubleValue));
        return Stream.concat(faults.map(at -> clock.millisAt(at) / 1000 - 1), others.stream())
                .filter(window -> window <= endMillis / 1000)
                .distinct()
                .limit(Math.max(1, Math.round(scenario.probes().exportRows() / rowsPerRange)))
                .toList();
    }

    private boolean mayHaveLeftItsTrio(Plan.Node node) {
        return plan.sites().stream()
                .filter(site -> site.nodes().contains(node))
                .anyMatch(site ->
                        node.spare() || site.nodes().size() > site.trio(0).size());
    }

    /** Empty for a node that no longer takes the site's ingest, or is down. One that died by itself has its own finding. */
    private OptionalLong readAll(
            HttpClient http, Plan.Node node, String stream, List<Long> ranges, ExportComparison comparison)
            throws InterruptedException {
        long found = 0;
        for (int i = 0; i < ranges.size(); ) {
            long first = ranges.get(i);
            long last = first + WINDOWS_PER_REQUEST - 1;
            var request = HttpRequest.newBuilder(
                            URI.create(node.url() + "/v1/streams/" + stream + "/batches?from=" + first + "&to=" + last))
                    .header("Authorization", "Bearer " + token)
                    .timeout(Duration.ofMillis(
                            Math.max(LEAST_PATIENCE_MILLIS, deadlineMillis - System.currentTimeMillis())))
                    .build();
            String trouble;
            try {
                HttpResponse<InputStream> response = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
                try (InputStream body = response.body()) {
                    if (response.statusCode() == 421 && mayHaveLeftItsTrio(node)) return OptionalLong.empty();
                    if (response.statusCode() == 200) {
                        found += comparison.compare(node.name(), first, last, body);
                        i++;
                        continue;
                    }
                    trouble = response.statusCode() + " "
                            + new String(body.readAllBytes(), StandardCharsets.UTF_8).strip();
                }
            } catch (ConnectException e) {
                return OptionalLong.empty();
            } catch (IOException e) {
                trouble = e.toString();
            }
            if (System.currentTimeMillis() > deadlineMillis) {
                findings.add(Promise.EXPORT, node.name() + " does not export window " + first + ": " + trouble);
                break;
            }
            Thread.sleep(300);
        }
        return OptionalLong.of(found);
    }
}
