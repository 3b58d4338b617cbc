package dev.braid.overlay.stream;

import dev.braid.overlay.coding.Layout;
import dev.braid.overlay.coding.ReedSolomon;
import dev.braid.overlay.link.Chunk;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Nanos;
import dev.braid.overlay.link.Note;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One sender's part of one frame for one subscriber. The sender sees to it that as many distinct symbols arrive as its
 * share has sources, so the subscriber never has to say which ones it lacks.
 */
final class Transfer {
    private static final int SYMBOL_HEADER_BYTES = Chunk.MAX_BYTES - Layout.MAX_SYMBOL_BYTES;
    private static final double NEGLIGIBLE_LOSS = 0.002;

    private final Subscriber subscriber;
    private final Frame frame;
    private final Block[] blocks;
    private final List<Symbol> symbols = new ArrayList<>();
    private boolean announced;
    private boolean cancelled;

    private static final class Block {
        long sentSources;
        int sentRepairs;
        /** How many more symbols may be lost before one must be sent again. */
        int surplus;
    }

    Transfer(Subscriber subscriber, Frame frame) {
        this.subscriber = subscriber;
        this.frame = frame;
        blocks = new Block[frame.layout().blocks()];
        for (int i = 0; i < blocks.length; i++) blocks[i] = new Block();
    }

    /** Queues whatever the subscriber's present demand adds to what was queued before. */
    void send(Link link) {
        Demand demand = subscriber.demand();
        Share share = frame.window() < demand.cursor() ? Share.NONE : frame.small() ? Share.WHOLE : demand.share();
        // Symbols may wait in a queue, and the subscriber needs to know early that this sender has the frame.
        if (!announced && (share == Share.NONE || !frame.small()))
            subscriber.tell(link, heading(Note.begin(Chunk.Type.DIGEST)));
        announced = true;
        if (share != Share.NONE)
            for (int block = 0; block < blocks.length; block++) send(link, block, share, demand.strand());
    }

    private void send(Link link, int blockIndex, Share share, int strand) {
        Block block = blocks[blockIndex];
        int sources = frame.layout().sources(blockIndex);
        boolean fromFront = strand % 2 == 0;
        int count = share == Share.WHOLE ? sources : fromFront ? (sources + 1) / 2 : sources / 2;
        int added = 0;
        for (int i = 0; i < count; i++) {
            int index = fromFront ? i : sources - 1 - i;
            if ((block.sentSources >>> index & 1) != 0) continue;
            block.sentSources |= 1L << index;
            symbols.add(new Symbol(blockIndex, index));
            link.send(symbols.getLast());
            added++;
        }
        if (added == 0 || frame.small() || !needed()) return;
        for (int left = repairsFor(added, link); left > 0; left--) {
            int index = sources + strand + Demand.STRANDS * block.sentRepairs;
            if (index >= ReedSolomon.MAX_SYMBOLS) return;
            block.sentRepairs++;
            block.surplus++;
            link.send(new Symbol(blockIndex, index));
        }
    }

    /** Enough for the expected losses and a margin, which is wider where a round trip to mend them costs more. */
    private static int repairsFor(int symbols, Link link) {
        double loss = link.randomLoss();
        if (loss < NEGLIGIBLE_LOSS) return 0;
        double expected = symbols * loss / (1 - Math.min(loss, 0.5));
        double deviations = Math.min(4, 1.5 + 5.0 * link.roundTripNanos() / Nanos.SECOND);
        return (int) Math.ceil(expected + deviations * Math.sqrt(expected));
    }

    /** The size of this sender's present share, without repair symbols. */
    long bytes() {
        long whole = (long) frame.layout().symbols() * symbolBytes();
        return frame.small() || subscriber.demand().share() == Share.WHOLE ? whole : whole / 2;
    }

    private int symbolBytes() {
        return SYMBOL_HEADER_BYTES + frame.layout().symbolBytes();
    }

    /** Makes waiting symbols live until they come to so many bytes, and returns what they came to. */
    long promote(long bytes) {
        long promoted = 0;
        for (Symbol symbol : symbols) if (promoted < bytes && symbol.promote()) promoted += symbol.size();
        return promoted;
    }

    void cancel() {
        cancelled = true;
    }

    private boolean needed() {
        return subscriber.getsLive(frame);
    }

    private WireWriter heading(WireWriter out) {
        return out.varint(subscriber.demand().feed())
                .signedVarint(frame.window())
                .digest(frame.digest());
    }

    private final class Symbol extends Chunk {
        private final int block;
        private final int index;
        private boolean promoted;

        Symbol(int block, int index) {
            this.block = block;
            this.index = index;
        }

        boolean promote() {
            if (!waiting() || lane() != Lane.CATCH_UP) return false;
            promoted = true;
            return true;
        }

        @Override
        protected int size() {
            return symbolBytes();
        }

        @Override
        protected void write(WireWriter out) {
            heading(out.u8(Type.SYMBOL.ordinal()))
                    .varint(frame.bytes().length)
                    .varint(block)
                    .u8(index);
            frame.writeSymbol(out, block, index);
            if (lane() == Lane.CATCH_UP) subscriber.ration.sentAsCatchUp(size());
        }

        @Override
        protected Lane lane() {
            return !needed() && !promoted ? Lane.CATCH_UP : frame.small() ? Lane.URGENT : Lane.BULK;
        }

        /** The oldest window first, and within it the smaller frame. */
        @Override
        protected long rank() {
            return frame.window() * 32 + 32 - Integer.numberOfLeadingZeros(frame.bytes().length);
        }

        @Override
        protected long window() {
            return promoted ? Long.MAX_VALUE : frame.window();
        }

        /** Of two far senders, one copy on a detour is enough. */
        @Override
        protected Guard guard() {
            return switch (subscriber.demand().share()) {
                case NONE -> Guard.NONE;
                case HALF -> subscriber.demand().strand() % 2 == 0 ? Guard.CUTS : Guard.LOSS;
                case WHOLE -> Guard.CUTS;
            };
        }

        @Override
        protected boolean obsolete() {
            return cancelled;
        }

        @Override
        protected boolean forgo() {
            if (blocks[block].surplus == 0) return false;
            blocks[block].surplus--;
            return true;
        }
    }
}
