package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Sends overlapping batches to different members at once, and again until each has a final answer. */
final class Races {
    private final TestSite site;
    private final SplittableRandom random;
    private final List<List<Batch>> races = new ArrayList<>();
    private final Map<Digest, SaveOutcome> outcomes = new HashMap<>();
    private int unanswered;

    Races(TestSite site, long seed) {
        this.site = site;
        random = new SplittableRandom(seed);
    }

    /** Two or three batches that all overlap, and may span windows or be late. */
    void start() {
        start("racer-" + races.size(), site.world.millis() - (random.nextInt(3) == 0 ? random.nextLong(30_000) : 0));
    }

    /** @param shared a moment that all the batches have */
    void start(String source, long shared) {
        var batches = new ArrayList<Batch>();
        int node = random.nextInt(site.ids.size());
        for (int rows = random.nextInt(2, 4); rows > 0; rows--) {
            long reach = random.nextBoolean() ? 100 : 3000;
            Batch batch = TestSite.batch(
                    source, shared - random.nextLong(reach), shared + 1 + random.nextLong(reach), true, rows);
            batches.add(batch);
            int target = node++ % site.ids.size();
            unanswered++;
            site.world.afterNanos(
                    random.nextLong(random.nextBoolean() ? 100_000 : 3_000_000), () -> send(target, batch));
        }
        races.add(batches);
    }

    int count() {
        return races.size();
    }

    boolean isDone() {
        return unanswered == 0;
    }

    Map<Batch, SaveOutcome.Saved> receipts() {
        var receipts = new HashMap<Batch, SaveOutcome.Saved>();
        for (List<Batch> race : races)
            for (Batch batch : race)
                if (outcomes.get(batch.digest()) instanceof SaveOutcome.Saved saved) receipts.put(batch, saved);
        return receipts;
    }

    /** How many races had so many winners. */
    long withWinners(int winners) {
        var receipts = receipts();
        return races.stream()
                .filter(race -> race.stream().filter(receipts::containsKey).count() == winners)
                .count();
    }

    long lastWindow() {
        return races.stream()
                .flatMap(List::stream)
                .mapToLong(batch -> Windows.of(batch.until()))
                .max()
                .orElse(0);
    }

    private void send(int node, Batch batch) {
        if (outcomes.containsKey(batch.digest())) return;
        site.world.after(
                Duration.ofMillis(random.nextLong(50, 1500)), () -> send(random.nextInt(site.ids.size()), batch));
        site.send(node, TestSite.STREAM, batch, outcome -> {
            if (outcome instanceof SaveOutcome.Unavailable || outcome instanceof SaveOutcome.Overloaded) return;
            SaveOutcome first = outcomes.putIfAbsent(batch.digest(), outcome);
            if (first == null) unanswered--;
            else if (first instanceof SaveOutcome.Saved) assertThat(outcome).isInstanceOf(SaveOutcome.Saved.class);
        });
    }
}
