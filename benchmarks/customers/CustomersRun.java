package dev.braid.lab.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.SecretFile;
import dev.braid.gateway.access.*;
import dev.braid.lab.check.Book.Rule;
import dev.braid.lab.plan.*;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.run.Run;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Plays customers beside a run of the lab, and compares all that they get with the {@link Model}. */
public final class CustomersRun {
    private static final int CONNECTIONS = 5000;
    private static final int CONNECT_AT = 30;
    private static final int CHANGES_PER_SECOND = 5;

    private static final List<Double> KILL_AT = List.of(72.4, 87.6);

    private record Stretch(String name, int from, int until) {}

    private static final List<Stretch> STRETCHES =
            List.of(new Stretch("rules", 0, 30), new Stretch("customers", 36, 60), new Stretch("faults", 60, 98));

    private record Change(Rule rule, String node, long sentMillis, long repliedMillis, long fromWindow) {
        long delayMillis() {
            return 1000 * fromWindow - sentMillis;
        }
    }

    static volatile boolean isOver;

    private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    /** Each has two connections, as a page does. */
    private final List<List<Listener>> consoles = new ArrayList<>();

    private final Run run;
    private final Book book;
    private final Tokens tokens;
    private long firstWindow;
    private long rulesFromWindow;

    private CustomersRun(Run run, Path directory) throws Exception {
        this.run = run;
        book = new Book(run.plan, run.clock);
        tokens = new Tokens(SecretFile.read(directory.resolve("cluster.key")));
    }

    public static void main(String[] arguments) throws Exception {
        Path root = Path.of(arguments[0]);
        Path directory = Path.of(arguments[1]);
        Scenario scenario = ScenarioFile.read(root.resolve("benchmarks/customers/scenario.yaml"), Stream.of(arguments).skip(3).toList());
        var run = new Run(scenario, new Run.Place(directory, root, root, null), System.out::println, _ -> {});
        CustomersRun customers = null;
        RunRecords records;
        try (run) {
            if (arguments[2].equals("with")) {
                customers = new CustomersRun(run, directory);
                customers.play(Files.readString(root.resolve("examples/customers.sql")));
            }
            records = run.play(() -> false);
            isOver = true;
        }
        var check = new Check(run.plan, records);
        RunReport report = check.run(check.usualSpan(), directory);
        report.write(directory.resolve("report.json"));
        System.out.println("lab: " + report.verdict() + ", " + Math.round(report.usage().wanMbit()) + " Mbit/s, lag " + report.labLagMs() + " ms " + report.broken().stream().limit(2).toList());
        for (Stretch stretch : STRETCHES) if (stretch.until() <= scenario.duration()) print(stretch, report, customers);
        boolean right = customers == null || customers.verify(new Input(run.plan, run.clock, records.loads()));
        System.exit(right ? report.verdict().exitStatus() : 1);
    }

    private void play(String script) throws Exception {
        Plan.Node node = run.plan.nodes().getFirst();
        firstWindow = post(node, null, "sql", script).at("/queries/0/first_window").asLong();
        post(node, null, "tables/holdings/rows", book.holdingsJson());
        String rules = book.rules.stream().map(Rule::json).toList().toString();
        rulesFromWindow = post(node, null, "tables/rules/rows", rules).path("from_window").asLong();
        connect(null);

        Clock.sleepUntil(run.clock.millisAt(CONNECT_AT));
        for (int console = 0; console < CONNECTIONS / 2; console++) {
            connect(Book.customer(console));
            sleep(2);
        }
        List<String> victims = List.of(hostOf("global"), hostOf("final"));
        Thread.startVirtualThread(() -> killInTurn(victims));
        List<Plan.Node> doors = run.plan.sites().stream().filter(Plan.Site::consoles)
                .flatMap(site -> site.nodes().stream()).filter(each -> !victims.contains(each.name())).toList();
        var order = new ArrayList<>(book.rules);
        Collections.shuffle(order, new Random(1));
        for (int turn = 0; System.currentTimeMillis() < run.clock.endMillis() - 5000; turn++) {
            Rule old = order.get(turn);
            change(doors.get(turn % doors.size()), book.draw(old.customer(), old.name(), old.prefix()));
            sleep(1000 / CHANGES_PER_SECOND);
        }
    }

    private String hostOf(String scope) throws Exception {
        JsonNode network = LabFiles.MAPPER.readTree(run.nodes.getFromAny("/v1/network", token(null)).orElseThrow());
        return network.path("replicas").valueStream()
                .filter(replica -> replica.path("query").asText().equals("customer_alerts") && replica.path("scope").asText().equals(scope))
                .findFirst().orElseThrow().path("node").asText();
    }

    private void killInTurn(List<String> victims) {
        try {
            for (int turn = 0; turn < victims.size() && KILL_AT.get(turn) < run.clock.duration(); turn++) {
                Clock.sleepUntil(run.clock.millisAt(KILL_AT.get(turn)));
                run.faults.kill(victims.get(turn), 4, Step.Disk.KEPT);
            }
        } catch (Exception e) {
            failures.add("a kill failed: " + e);
        }
    }

    private void connect(String tenant) {
        List<Plan.Node> nodes = run.plan.siteOfConsole(consoles.size()).nodes();
        int first = consoles.size() / 13;
        consoles.add(List.of(new Listener(tenant, token(tenant), nodes, first), new Listener(tenant, token(tenant), nodes, first + 1)));
    }

    private void change(Plan.Node node, Rule rule) {
        Thread.startVirtualThread(() -> {
            long sent = System.currentTimeMillis();
            try {
                JsonNode reply = post(node, rule.customer(), "tables/rules/rows", "[" + rule.json() + "]");
                changes.add(new Change(rule, node.name(), sent, System.currentTimeMillis(), reply.path("from_window").asLong()));
            } catch (Exception e) {
                failures.add("a change failed: " + e.getMessage());
            }
        });
    }

    private boolean verify(Input input) {
        var model = new Model(book, input);
        var expected = new HashMap<Long, Map<String, Long>>();
        long end = run.clock.endMillis() / 1000 - 1;
        for (long window = firstWindow; window < end; window++) {
            if (window == rulesFromWindow) book.rules.forEach(model::put);
            for (Change change : changes) if (change.fromWindow() == window) model.put(change.rule());
            SortedMap<String, List<String>> rows = model.next(window);
            var digests = new HashMap<String, Long>();
            rows.forEach((customer, own) -> digests.put(customer, digest(own.stream())));
            digests.put(null, digest(rows.values().stream().flatMap(List::stream)));
            expected.put(window, digests);
        }
        long compared = 0;
        for (Listener listener : consoles.stream().flatMap(List::stream).toList()) {
            long last = 0;
            for (Listener.Arrival arrival : listener.arrivals) {
                if (last > 0 && arrival.window() != last + 1) failures.add(listener.tenant + " got " + arrival.window() + " after " + last);
                last = arrival.window();
                if (last >= end) continue;
                compared++;
                if (arrival.digest() != expected.get(last).getOrDefault(listener.tenant, digest(Stream.of())))
                    failures.add(listener.tenant + " got wrong rows in window " + (last - firstWindow));
            }
            if (last < end - 1) failures.add(listener.tenant + " lacks the last windows");
        }
        System.out.printf("compared %d windows; at most %d alerts open; opened %s, closed %d; %d failures %s%n",
                compared, model.mostOpen, model.openedByKind, model.closed, failures.size(), failures.stream().limit(3).toList());
        return failures.isEmpty();
    }

    private static long digest(Stream<String> rows) {
        return Listener.digest(rows.collect(Collectors.joining(",", "[", "]")));
    }

    private static void print(Stretch stretch, RunReport report, CustomersRun customers) {
        long from = stretch.from(), until = stretch.until();
        System.out.printf("%s: %.2f cores; anomalies' slowest console %s%n", stretch.name(),
                report.usage().cpuMillisBySecond().subMap(from, until).values().stream().mapToLong(ms -> ms).average().orElse(0) / 1000,
                spread(report.mainDelays().worstMsBySecond().subMap(from, until).values().stream().mapToLong(ms -> ms)));
        report.mainDelays().worstMsBySecond().subMap(from, until).forEach((second, millis) -> {
            if (millis > 1500) System.out.printf("    at %d s: %d ms%n", second, millis);
        });
        if (customers == null) return;
        long first = report.firstMeasuredWindow() + from, end = report.firstMeasuredWindow() + until;
        LongStream firstCopies = customers.consoles.stream().flatMapToLong(pair -> pair.stream()
                .flatMap(listener -> listener.arrivals.stream())
                .filter(arrival -> arrival.window() >= first && arrival.window() < end)
                .filter(_ -> from > CONNECT_AT || pair.getFirst().tenant == null)
                .collect(Collectors.toMap(Listener.Arrival::window, Listener.Arrival::delayMillis, Math::min))
                .values().stream().mapToLong(ms -> ms));
        LongStream starts = customers.changes.stream()
                .filter(change -> change.sentMillis() / 1000 >= first && change.sentMillis() / 1000 < end)
                .mapToLong(Change::delayMillis);
        System.out.println("  alerts " + spread(firstCopies) + "; from_window " + spread(starts));
        for (Change change : customers.changes)
            if (change.delayMillis() > 2000 && change.sentMillis() / 1000 >= first && change.sentMillis() / 1000 < end)
                System.out.printf("    at %.2f s and %s: the reply after %d ms, from_window after %d%n", change.sentMillis() / 1e3 - report.firstMeasuredWindow(),
                        change.node(), change.repliedMillis() - change.sentMillis(), change.delayMillis());
    }

    private static String spread(LongStream millis) {
        long[] sorted = millis.sorted().toArray();
        int n = sorted.length;
        return n == 0 ? "none" : "p50 %d, p99 %d, max %d ms".formatted(sorted[n / 2], sorted[(int) (n * 0.99)], sorted[n - 1]);
    }

    private String token(String tenant) {
        return tokens.sign(tenant == null ? Token.create(Role.ADMIN) : Token.create(Role.ANALYST).limitedTo(List.of(), tenant));
    }

    private JsonNode post(Plan.Node node, String tenant, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + "/v1/" + path))
                .header("Authorization", "Bearer " + token(tenant)).POST(HttpRequest.BodyPublishers.ofString(body)).build();
        HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200) throw new IllegalStateException(reply.body());
        return LabFiles.MAPPER.readTree(reply.body());
    }

    static void sleep(long millis) {
        LockSupport.parkNanos(1_000_000 * millis);
    }
}
