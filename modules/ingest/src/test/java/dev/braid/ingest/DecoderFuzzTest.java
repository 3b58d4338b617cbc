package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.recovery.Greeting;
import dev.braid.ingest.seal.AcceptorState;
import dev.braid.ingest.seal.BatchSet;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Frontiers;
import dev.braid.ingest.store.Label;
import dev.braid.overlay.Messenger;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A peer's bytes, mutated, must be decoded or refused as malformed: never another exception, or a huge allocation. */
class DecoderFuzzTest {
    @Test
    void mutatedEncodingsAreReadOrRefused() {
        Label label = Label.of("pings", Digest.of("pings"), TestSite.batch("a", 1_000_000, 1_000_250, true, 2));
        var seal = new Seal(BatchSet.of(List.of(label.key())), List.of(label.source()), List.of(label.source()));
        var ballot = new Ballot(2, 5);
        var reported =
                new AcceptorState(1000, Acceptor.<Seal>blank().accept(ballot, seal), seal.batches(), seal.missing());
        var greeting = new Greeting(List.of(new NodeId("a")), new Frontiers(3, 2, 1), 3, List.of(reported));
        var saved = new ExportOutcome.SavedBatch(TestSite.batch("a", 1, 2, false, 1), List.of(0L));
        fuzz(label::write, Label::read);
        fuzz(out -> reported.write(out, true), AcceptorState::read);
        fuzz(greeting::write, Greeting::read);
        fuzz(
                out -> out.raw(
                        Outcomes.write(new SaveOutcome.Saved(List.of(5L), 9, new Stub("ams", 5, Digest.of("key"))))
                                .toBytes()),
                Outcomes::readSave);
        fuzz(out -> Outcomes.write(out, saved), Outcomes::readSavedBatch);
    }

    @Test
    void randomMessagesFromAPeerHarmNothing() {
        var site = new TestSite(1).start();
        var random = new SplittableRandom(1);
        site.addProbes(6, false);
        Messenger stranger = site.wires.messenger(site.ids.get(1));
        site.wires.garbleShare = Double.MIN_VALUE;
        for (int i = 0; i < 20_000; i++) {
            var out = new WireWriter()
                    .u8(1)
                    .u8(1 + i % 2)
                    .i64(i)
                    .text(TestSite.SITE)
                    .u8(random.nextInt(2))
                    .u8(1);
            for (int field = random.nextInt(6); field > 0; field--) out.varint(random.nextLong() >> random.nextInt(64));
            stranger.send(site.ids.get(0), Messenger.Channel.INGEST, Messenger.Priority.LIVE, out.toBytes());
            site.run(i % 2);
        }
        Promises.check(site);
    }

    private static void fuzz(Consumer<WireWriter> write, Consumer<WireReader> read) {
        var out = new WireWriter();
        write.accept(out);
        var whole = new WireReader(out.toBytes());
        read.accept(whole);
        assertThat(whole.remaining()).isZero();
        var random = new SplittableRandom(1);
        int refused = 0;
        for (int i = 0; i < 50_000; i++) {
            byte[] bytes = Arrays.copyOf(out.array(), out.size() - (i % 4 == 0 ? random.nextInt(out.size()) : 0));
            for (int flips = 1 + random.nextInt(4); flips > 0; flips--)
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                read.accept(new WireReader(bytes));
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }
}
