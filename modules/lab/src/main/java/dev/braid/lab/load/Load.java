package dev.braid.lab.load;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.ReceiptTimes;
import dev.braid.lab.record.ScheduleLag;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Plays one host's share of the sources, from the moment it is made. */
public final class Load implements AutoCloseable {
    private static final double ROWS_PER_THREAD = 1_500_000;
    private static final double BATCHES_PER_THREAD = 10_000;

    private final Plan plan;
    private final String host;
    private final Clock clock;
    private final RunTokens tokens;
    private final EventLoopGroup group;
    private final List<LoadLane> lanes = new ArrayList<>();
    private final Findings findings = new Findings();
    private final ScheduleLag lag = new ScheduleLag();
    private volatile long endMillis;

    public Load(Plan plan, String host, Clock clock, RunTokens tokens) {
        this.plan = plan;
        this.host = host;
        this.clock = clock;
        this.tokens = tokens;
        endMillis = clock.endMillis();
        List<PlannedSource> all = PlannedSource.allOf(plan);
        List<Integer> share = plan.loadShares().getOrDefault(host, List.of());
        group = new MultiThreadIoEventLoopGroup(threadsFor(share.size()), NioIoHandler.newFactory());
        group.forEach(loop ->
                lanes.add(new LoadLane((EventLoop) loop, plan.scenario(), clock, tokens.ingest(), findings, lag)));
        for (int i = 0; i < share.size(); i++) {
            LoadLane lane = lanes.get(i % lanes.size());
            PlannedSource source = all.get(share.get(i));
            lane.loop.execute(() -> lane.senders.add(new Sender(lane, source)));
        }
    }

    private int threadsFor(int sources) {
        Scenario.Probes probes = plan.scenario().probes();
        double surge =
                probes.surges().stream().mapToDouble(Scenario.Surge::factor).reduce(1, Math::max);
        double needed = sources
                * (surge * probes.rowsPerSecond() / probes.count() / ROWS_PER_THREAD
                        + 1000.0 / probes.batchMs() / BATCHES_PER_THREAD);
        return Math.clamp((long) Math.ceil(needed), 1, Runtime.getRuntime().availableProcessors());
    }

    /** Ends the input early, at the end of the next second. */
    public void endSoon() {
        long end = Math.min(endMillis, Clock.endOf(System.currentTimeMillis() / 1000 + 1));
        endMillis = end;
        for (LoadLane lane : lanes) lane.loop.execute(() -> lane.endMillis = end);
    }

    public long endMillis() {
        return endMillis;
    }

    /** Waits for the input's end and the receipts, then reads back a sample of what the sites saved. */
    public LoadRecord finish() throws InterruptedException {
        return withExport(settle());
    }

    /** Waits for the input's end and the receipts. */
    public LoadRecord settle() throws InterruptedException {
        long drainMillis = 1000L * plan.scenario().drain();
        while (System.currentTimeMillis() < endMillis) Thread.sleep(100);
        while (!settled() && System.currentTimeMillis() < endMillis + drainMillis) Thread.sleep(100);
        close();
        var receipts = new ReceiptTimes();
        lanes.forEach(lane -> receipts.addAll(lane.receiptTimes));
        var savedRows = new TreeMap<Long, Long>();
        lanes.forEach(lane -> lane.savedRows.forEach((second, rows) -> savedRows.merge(second, rows, Long::sum)));
        List<LoadRecord.Sent> sent = lanes.stream()
                .flatMap(lane -> lane.senders.stream())
                .map(Sender::record)
                .toList();
        return new LoadRecord(
                host,
                clock.firstWindow(),
                endMillis,
                sent,
                receipts.encode(),
                savedRows,
                lanes.stream().mapToLong(lane -> lane.requests).sum(),
                0,
                lag.bySecond(),
                findings.list());
    }

    /** Reads back a sample of what the sites saved. */
    public LoadRecord withExport(LoadRecord record) throws InterruptedException {
        long exported = new ExportSampler(plan, clock, tokens.read(), findings).run(record.sources(), endMillis);
        return record.withExport(exported, findings.list());
    }

    private boolean settled() {
        return lanes.stream()
                .allMatch(lane -> lane.loop
                        .submit(() -> lane.senders.stream().allMatch(Sender::settled))
                        .syncUninterruptibly()
                        .getNow());
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
