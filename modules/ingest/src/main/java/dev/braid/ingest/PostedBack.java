package dev.braid.ingest;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A line of an export that is posted back must count once. One that a relay brought is a one-off of the relayed source, but is kept with the
 * relay's batch, and doesn't say whose that was. So every shard that could have it is asked before it is saved.
 */
final class PostedBack {
    private PostedBack() {}

    static boolean mayBeElsewhere(Buckets buckets, Batch batch) {
        return batch.kin().savedAs() != null && batch.oneOff() != null && !batch.isStamped() && !buckets.isUndivided();
    }

    /** @param trios those of the site that have opened */
    static void save(
            Offer line, Buckets buckets, List<Trio> trios, Offer.Carrier carrier, Consumer<SaveOutcome> reply) {
        Batch batch = line.batch();
        String own = Ingest.shardOf(buckets, batch);
        Stream<String> further = buckets.added().stream()
                .filter(shard -> buckets.mayHaveRowsFrom(shard) <= Windows.of(batch.from()))
                .map(Shard::name);
        List<String> others = Stream.concat(trios.stream().map(Trio::name), further)
                .filter(shard -> !shard.equals(own))
                .toList();
        if (others.isEmpty()) carrier.carry(own, line, reply);

        Batch onlyIfSaved = batch.with(
                new Batch.Kin(List.of(), batch.kin().savedAs(), batch.kin().rejectedRows(), true));
        var question = new Offer(Offer.Kind.BATCH, line.stream(), onlyIfSaved, Declaration.NONE, null, 0);
        var answers = new ArrayList<SaveOutcome>();
        for (String shard : others)
            carrier.carry(shard, question, answer -> {
                answers.add(answer);
                if (answers.size() == others.size())
                    decisive(answers).ifPresentOrElse(reply, () -> carrier.carry(own, line, reply));
            });
    }

    /** A receipt, or else the answer of a shard that can't tell. */
    private static Optional<SaveOutcome> decisive(List<SaveOutcome> answers) {
        return Stream.concat(
                        answers.stream().filter(SaveOutcome.Saved.class::isInstance),
                        answers.stream()
                                .filter(answer -> answer instanceof SaveOutcome.Unavailable
                                        || answer instanceof SaveOutcome.Overloaded))
                .findFirst();
    }
}
