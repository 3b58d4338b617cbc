package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** One run of a source of any stream, whose pace may change. It notes what it sent, and what it was told. */
final class PacedSource {
    private static final long TIMEOUT_MILLIS = 3000, RETRY_MILLIS = 100;

    static final class Sent {
        final Batch batch;
        SaveOutcome.Saved receipt;
        long receiptMillis;

        Sent(Batch batch) {
            this.batch = batch;
        }
    }

    final String stream, name;
    final List<Sent> sent = new ArrayList<>();
    Declaration declaration = Declaration.NONE;
    long slowMillis;

    private final TestSite site;
    private LongSupplier pace = () -> 250;
    private int node;
    private int unreachableNode = -1;
    private long until, stalledUntilMillis;
    private boolean waitsForReceipts, isEnding, hasCrashed;

    PacedSource(TestSite site, String stream, String name, int node) {
        this.site = site;
        this.stream = stream;
        this.name = name;
        this.node = node;
    }

    PacedSource declaring(int failoverMillis, int spanMillis) {
        declaration = new Declaration(failoverMillis, spanMillis);
        return this;
    }

    PacedSource every(long millis) {
        return every(() -> millis);
    }

    PacedSource every(LongSupplier millis) {
        pace = millis;
        return this;
    }

    /** Its clock is so far behind the site's. */
    PacedSource slowBy(long millis) {
        slowMillis = millis;
        return this;
    }

    /** From now on its requests to the node that it uses vanish. All other paths stay sound. */
    void cutFromItsNode() {
        unreachableNode = node;
    }

    /** It makes a batch only once the last has its receipt, and tries another node only if that fails or takes 3 s. */
    PacedSource waitingForReceipts() {
        waitsForReceipts = true;
        return this;
    }

    /** Begins when the clock next shows so many milliseconds into a second. */
    PacedSource startAt(long phaseMillis) {
        after(Math.floorMod(phaseMillis - site.world.millis(), 1000), () -> {
            until = site.world.millis() - slowMillis - 1;
            cut();
        });
        return this;
    }

    /** Its next batch is its last. */
    void end() {
        isEnding = true;
    }

    /** Makes no more batches. Those that it has made are still sent. */
    void crash() {
        hasCrashed = true;
    }

    /** Nothing leaves it for a while. */
    void stall(long millis) {
        stalledUntilMillis = site.world.millis() + millis;
    }

    /** Those from its first receipt's {@code open_from} on. */
    SortedSet<Long> lateWindows() {
        var late = new TreeSet<Long>();
        for (Sent one : sent) if (one.receipt != null) late.addAll(one.receipt.lateWindows());
        return late.tailSet(Windows.of(sent.getFirst().receipt.openFromMillis()));
    }

    private void cut() {
        if (hasCrashed) return;
        long from = until;
        until = site.world.millis() - slowMillis;
        var one = new Sent(TestSite.batch(name, from, until, isEnding, sent.isEmpty() ? 0 : 1));
        sent.add(one);
        offer(one, node);
        if (!waitsForReceipts && !isEnding) after(pace.getAsLong(), this::cut);
    }

    private void offer(Sent one, int target) {
        if (one.receipt != null) return;
        // The others wait for the first, whose receipt says from when they count.
        long waitMillis = one.equals(sent.getFirst()) || sent.getFirst().receipt != null ? 0 : 1;
        waitMillis = Math.max(waitMillis, stalledUntilMillis - site.world.millis());
        if (waitMillis > 0) {
            after(waitMillis, () -> offer(one, node));
            return;
        }
        Runnable moveOn = () -> offer(one, (target + 1) % site.ids.size());
        int failoverMillis = declaration.failoverMillis();
        var timer =
                after(waitsForReceipts || failoverMillis == 0 ? TIMEOUT_MILLIS : Math.max(50, failoverMillis), moveOn);
        if (target == unreachableNode) return;
        site.send(target, stream, one.batch, declaration, outcome -> {
            if (one.receipt != null) return;
            if (outcome instanceof SaveOutcome.Saved receipt) saved(one, target, receipt);
            else if (waitsForReceipts || failoverMillis == 0) {
                timer.cancel();
                after(RETRY_MILLIS, moveOn);
            }
        });
    }

    private void saved(Sent one, int target, SaveOutcome.Saved receipt) {
        one.receipt = receipt;
        one.receiptMillis = site.world.millis();
        node = target;
        if (waitsForReceipts && !one.batch.last())
            after(Math.max(0, until + slowMillis + pace.getAsLong() - site.world.millis()), this::cut);
    }

    private Loop.Timer after(long millis, Runnable task) {
        return site.world.after(Duration.ofMillis(millis), task);
    }
}
