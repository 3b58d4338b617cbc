package dev.braid.lab.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Following;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.StatelessRandom;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.ScheduleLag;
import dev.braid.lab.record.WatchRecord;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Plays one host's share of the consoles, from the moment it is made. Each follows its queries at two nodes. */
public final class Watch implements AutoCloseable {
    private static final int CONNECT_SPREAD_MILLIS = 2000;
    private static final int ON_TIME_MILLIS = 2000;

    private final Plan plan;
    private final String host;
    private final Clock clock;
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final ConsoleConnection.Desk desk;
    private final Map<ConsoleStream, Following> subscribers = new LinkedHashMap<>();
    private final SortedMap<String, Long> changedAfter = new ConcurrentSkipListMap<>();
    private final ScheduleLag lag = new ScheduleLag();

    /** The listener gets each window's event when it is first seen, on the consoles' thread. */
    public Watch(Plan plan, String host, Clock clock, RunTokens tokens, Consumer<JsonNode> listener) {
        this.plan = plan;
        this.host = host;
        this.clock = clock;
        desk = new ConsoleConnection.Desk(loop, tokens.read(), new Answers(listener), new Findings());
        lag.watch(loop);
        List<CheckedQuery> standing = CheckedQuery.standing(plan.scenario());
        Scenario.Consoles consoles = plan.scenario().consoles();
        int together = consoles.shared() ? Math.min(consoles.queriesEach(), standing.size()) : 0;
        for (int console : plan.watchShares().getOrDefault(host, List.of())) {
            List<Following> all = Following.of(console, plan.scenario(), standing, clock, clock.endMillis());
            if (together > 0) follow(console, all.subList(0, together));
            for (Following following : all.subList(together, all.size())) follow(console, List.of(following));
        }
    }

    /** The queries share each of two connections. */
    private void follow(int console, List<Following> queries) {
        long dice = StatelessRandom.roll(plan.scenario().seed(), console);
        List<Plan.Node> nodes = plan.siteOfConsole(console).nodes();
        var copies = new ArrayList<ConsoleConnection>();
        for (int copy = 0; copy < 2; copy++) {
            var streams = new ArrayList<ConsoleStream>();
            for (Following following : queries) {
                streams.add(new ConsoleStream(console, following.query(), following.firstWindow()));
                subscribers.put(streams.getLast(), following);
            }
            copies.add(new ConsoleConnection(desk, streams, nodes, StatelessRandom.below(dice, nodes.size()) + copy));
        }
        copies.getFirst().pairWith(copies.getLast());
        for (int copy = 0; copy < 2; copy++) {
            long at = queries.getFirst().atMillis()
                    - StatelessRandom.below(StatelessRandom.roll(dice, copy), CONNECT_SPREAD_MILLIS);
            loop.schedule(copies.get(copy)::connect, at - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** For each query, the newest window that all of its streams have had. */
    public Map<String, Long> reachedByAll() {
        return loop.submit(() -> subscribers.entrySet().stream()
                        .collect(Collectors.toMap(
                                entry -> entry.getValue().query(),
                                entry -> entry.getKey().latest(),
                                Math::min)))
                .syncUninterruptibly()
                .getNow();
    }

    /** Someone outside the scenario has changed this query, so its later windows are neither awaited nor recorded. */
    public void noteChange(String query, long afterWindow) {
        changedAfter.put(query, afterWindow);
    }

    private long lastRecorded(String query) {
        return changedAfter.getOrDefault(query, Long.MAX_VALUE);
    }

    /** Waits until every stream has reached the input's end, or the time to drain is up. */
    public WatchRecord finish(long endMillis) throws InterruptedException {
        return finish(endMillis, () -> false);
    }

    /** Once {@code stopped}, it waits only for the windows that are still on time. */
    public WatchRecord finish(long endMillis, BooleanSupplier stopped) throws InterruptedException {
        Clock.sleepUntil(endMillis);
        long deadline = endMillis + 1000L * plan.scenario().drain();
        while (!reached(endMillis / 1000 - 1) && System.currentTimeMillis() < deadline) {
            if (stopped.getAsBoolean()) deadline = Math.min(deadline, endMillis + ON_TIME_MILLIS);
            Thread.sleep(200);
        }
        close();
        return new WatchRecord(
                host,
                clock.firstWindow(),
                desk.answers().list().stream()
                        .filter(answer -> answer.window() <= lastRecorded(answer.query()))
                        .toList(),
                subscribers.keySet().stream()
                        .map(ConsoleStream::record)
                        .map(stream -> stream.upTo(lastRecorded(stream.query())))
                        .toList(),
                lag.bySecond(),
                desk.findings().list(),
                new TreeMap<>(changedAfter));
    }

    private boolean reached(long window) {
        return loop.submit(() -> subscribers.entrySet().stream()
                        .filter(entry ->
                                !changedAfter.containsKey(entry.getValue().query()))
                        .allMatch(entry -> entry.getKey().latest()
                                >= Math.min(window, entry.getValue().lastWindow())))
                .syncUninterruptibly()
                .getNow();
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
