package dev.braid.node;

import dev.braid.api.Api;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.Topology;
import dev.braid.control.Control;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.Routes;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.results.Results;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Stands in for a node's state machines, so that a test decides what the gateway has to tell. */
final class ScriptedMember implements Ingest, Replicas, Results, ResultSeries, Control, Api, Routes {
    final List<Api.Turn> turns = new CopyOnWriteArrayList<>();
    volatile Consumer<Api.Response> heldReply;
    static final StreamDefinition PINGS = StreamDefinition.withDefaultGraces(
            "pings", Schema.of(new Field("ts", Type.TIMESTAMP, false), new Field("rtt_us", Type.BIGINT, true)));

    /** Long names, and room for a null in all but the first of its 41 columns. */
    static final StreamDefinition WIDE = StreamDefinition.withDefaultGraces(
            "wide",
            new Schema(IntStream.rangeClosed(0, 40)
                    .mapToObj(i -> i == 0
                            ? new Field("ts", Type.TIMESTAMP, false)
                            : new Field("d" + i + "_".repeat(60), Type.DOUBLE, true))
                    .toList()));

    final List<Batch> saved = new CopyOnWriteArrayList<>();
    final List<HeadsUp> headsUps = new CopyOnWriteArrayList<>();
    final List<String> savedAtSites = new CopyOnWriteArrayList<>();
    private final Map<Digest, Batch> parsed = new HashMap<>();
    final List<Consumer<SaveOutcome>> unanswered = new CopyOnWriteArrayList<>();
    final List<Warning> warnings = new CopyOnWriteArrayList<>();
    final long firstWindow = Windows.of(System.currentTimeMillis()) - 100;
    volatile SaveOutcome saveOutcome = new SaveOutcome.Saved(List.of(7L), 8000, null);
    volatile ExportOutcome exportOutcome;
    final AtomicInteger exportsOpened = new AtomicInteger();
    volatile List<byte[]> secrets;
    volatile Readers readers;
    volatile boolean ready = true;
    volatile boolean current = true;
    volatile boolean reachesMembers = true;
    volatile boolean turnedAway;
    volatile boolean isStartingTogether;
    final List<String> refusedSources = new CopyOnWriteArrayList<>();
    final List<String> brokenOffSources = new CopyOnWriteArrayList<>();
    volatile int failoverMillis, spanMillis;
    volatile int windowsRead;
    volatile long oldestReadable;

    private final List<ResultWindow> windows = new ArrayList<>();
    private final List<Runnable> feedListeners = new ArrayList<>();
    private final List<Consumer<Catalog>> catalogListeners = new ArrayList<>();
    private Catalog catalog;

    ScriptedMember(Topology topology) {
        catalog = Catalog.first(topology, List.of(PINGS, WIDE), List.of(), List.of(), firstWindow);
    }

    NodeCore asMember() {
        return new NodeCore(this, this, this, this, this, this, new NoPeers(), given -> secrets = given);
    }

    void addWindow(byte[] rows) {
        windows.add(new ResultWindow(nextWindow(), 2, List.of(), rows));
        feedListeners.forEach(Runnable::run);
    }

    /** Puts the query "slow" in the catalog, as running or as stopped. */
    void declare(String stoppedBecause) {
        Query query =
                Query.of(1, "slow", "", new QueryPlan(1, PINGS.schema(), List.of()), firstWindow, catalog.topology());
        if (stoppedBecause != null) query = query.endingAt(nextWindow(), stoppedBecause);
        catalog = Catalog.first(catalog.topology(), catalog.streams(), List.of(query), List.of(), firstWindow);
    }

    void redefinePings(Schema schema) {
        catalog = Catalog.first(
                catalog.topology(),
                List.of(StreamDefinition.withDefaultGraces("pings", schema)),
                List.of(),
                List.of(),
                firstWindow);
    }

    void revoke(String idOrName) {
        catalog = new Catalog(
                2,
                catalog.topology(),
                List.of(),
                catalog.streams(),
                List.of(),
                List.of(),
                List.of(),
                1,
                0,
                List.of(idOrName),
                List.of(),
                List.of(),
                false,
                0,
                List.of());
        catalogListeners.forEach(listener -> listener.accept(catalog));
    }

    @Override
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        failoverMillis = declaration.failoverMillis();
        spanMillis = declaration.spanMillis();
        saved.add(batch);
        savedAtSites.add(site);
        if (saveOutcome == null) unanswered.add(reply);
        else reply.accept(saveOutcome);
    }

    @Override
    public void headsUp(String site, HeadsUp headsUp) {
        headsUps.add(headsUp);
    }

    @Override
    public void noteParsed(String site, String stream, Digest fingerprint, Batch batch) {
        parsed.put(fingerprint, batch);
    }

    @Override
    public void findParsed(String site, String stream, Digest fingerprint, Consumer<Optional<Batch>> found) {
        found.accept(Optional.ofNullable(parsed.get(fingerprint)));
    }

    @Override
    public void export(
            String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        exportsOpened.incrementAndGet();
        reply.accept(exportOutcome);
    }

    @Override
    public void readBy(Readers given) {
        readers = given;
    }

    @Override
    public boolean isStartingTogether() {
        return isStartingTogether;
    }

    @Override
    public void turnedAway() {
        turnedAway = true;
    }

    @Override
    public void turnedAway(String stream, String source) {
        refusedSources.add(source);
    }

    @Override
    public void brokenOff(String stream, String source) {
        brokenOffSources.add(source);
    }

    @Override
    public SealedLog sealedLog(String trio) {
        return null;
    }

    @Override
    public void readClock(LongConsumer reply) {
        reply.accept(System.currentTimeMillis());
    }

    @Override
    public boolean isIngestReady() {
        return ready();
    }

    @Override
    public boolean ready() {
        return ready;
    }

    @Override
    public List<Warning> warnings() {
        return warnings;
    }

    @Override
    public List<Report> reports() {
        return List.of();
    }

    @Override
    public ResultSeries feed(String query) {
        return query.equals("slow") || query.equals("same") ? this : null;
    }

    @Override
    public long safeBeforeWindow() {
        return 0;
    }

    @Override
    public long oldestKept() {
        return firstWindow;
    }

    @Override
    public long nextWindow() {
        return firstWindow + windows.size();
    }

    @Override
    public String endedBecause() {
        return null;
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        windowsRead++;
        if (from < oldestReadable) gone.run();
        else reply.accept(List.of(windows.get((int) (from - firstWindow))));
    }

    @Override
    public List<String> waitingFor() {
        return List.of("syd");
    }

    @Override
    public void watch(Runnable listener) {
        feedListeners.add(listener);
    }

    @Override
    public void confirmCatalog(Consumer<Boolean> reply) {
        reply.accept(reachesMembers);
    }

    @Override
    public boolean isCurrent() {
        return current;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public void watch(Consumer<Catalog> listener) {
        catalogListeners.add(listener);
        listener.accept(catalog);
    }

    @Override
    public void handle(Api.Request request, Consumer<Api.Response> reply) {
        turns.add(request.turn());
        if (request.path().equals(List.of("held"))) {
            heldReply = reply;
            return;
        }
        if (request.path().contains("unknown")) {
            reply.accept(new Api.Response(404, "{\"error\":\"no such name\"}".getBytes(StandardCharsets.UTF_8)));
            return;
        }
        String echo = "{\"echo\":\"" + request.method() + " " + request.path() + " " + request.parameters() + " "
                + new String(request.body(), StandardCharsets.UTF_8) + "\"}";
        reply.accept(new Api.Response(200, echo.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public List<Link> links() {
        return List.of();
    }

    @Override
    public List<Flow> flows() {
        return List.of();
    }
}
