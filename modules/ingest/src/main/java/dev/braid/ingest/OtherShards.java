package dev.braid.ingest;

import dev.braid.ingest.closing.OutageDetector;
import dev.braid.ingest.closing.Tally;
import dev.braid.ingest.link.Caller;
import dev.braid.ingest.link.Calls;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a member reaches the site's other shards, at this node or another: always by way of the node's loop. */
final class OtherShards implements Offer.Carrier, Caller, OutageDetector.Siblings {
    private final ShardLoop loop;
    private final Offer.Carrier carrier;
    private final Caller caller;
    private final Supplier<List<LocalShard>> siblings;

    /** The carrier, the caller and the siblings are for the node's loop. */
    OtherShards(ShardLoop loop, Offer.Carrier carrier, Caller caller, Supplier<List<LocalShard>> siblings) {
        this.loop = loop;
        this.carrier = carrier;
        this.caller = caller;
        this.siblings = siblings;
    }

    @Override
    public void carry(String shard, Offer offer, Consumer<SaveOutcome> reply) {
        loop.toNode(() -> carrier.carry(shard, offer, loop.onShard(reply)));
    }

    @Override
    public void call(
            Calls.Target to, Calls.Request request, WireWriter content, Consumer<WireReader> replied, Runnable failed) {
        Consumer<WireReader> guarded = in -> {
            try {
                replied.accept(in);
            } catch (MalformedException _) {
                failed.run();
            }
        };
        loop.toNode(() -> caller.call(to, request, content, loop.onShard(guarded), () -> loop.toShard(failed)));
    }

    @Override
    public void ask(Function<OutageDetector, Tally> question, Consumer<List<Tally>> answers) {
        loop.toNode(() -> LocalShard.askEach(
                siblings.get(), member -> question.apply(member.closing.outages), loop.onShard(answers)));
    }

    @Override
    public void tell(Consumer<OutageDetector> news) {
        loop.toNode(() ->
                siblings.get().forEach(sibling -> sibling.tell(member -> news.accept(member.closing.outages))));
    }
}
