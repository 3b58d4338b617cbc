package dev.braid.overlay.stream;

import dev.braid.overlay.coding.Layout;
import dev.braid.overlay.coding.ReedSolomon;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One sender's part of one frame for one subscriber. The sender sees to it that as many distinct symbols arrive as its
 * share has sources, so the subscriber never has to say which ones it lacks.
 */
final class Transfer {
    static final int SYMBOL_HEADER_BYTES = PacketChunk.MAX_BYTES - Layout.MAX_SYMBOL_BYTES;
    private static final double NEGLIGIBLE_LOSS = 0.002;

    /** A frame that is older belongs to a backlog. */
    private static final int LIVE_WINDOWS = 10;

    private final Subscriber subscriber;
    private final long window;
    private final Digest digest;
    private final Layout layout;
    private final boolean small;
    private final Block[] blocks;

    private final boolean isProtected;
    private final boolean isFetch;
    private final boolean isBacklog;
    private final boolean beganAsGuess;
    private boolean isGuess;
    private boolean announced;
    /** Null once it is cancelled, since its symbols may stay in a queue for long. */
    private @Nullable OfferedFrame frame;

    private static final class Block {
        long sentSources;
        int sentRepairs;
        /** How many more symbols may be lost before one must be sent again. */
        int surplus;
    }

    Transfer(Subscriber subscriber, OfferedFrame frame, boolean isGuess) {
        this.subscriber = subscriber;
        this.isGuess = beganAsGuess = isGuess;
        this.frame = frame;
        window = frame.window();
        digest = frame.digest();
        layout = frame.layout();
        small = frame.small();
        isProtected = subscriber.demand().terms().isProtected();
        isFetch = subscriber.publication.isFetch();
        isBacklog = !isFetch && window < subscriber.presentWindow() - LIVE_WINDOWS;
        blocks = new Block[layout.blocks()];
        for (int i = 0; i < blocks.length; i++) blocks[i] = new Block();
    }

    /** Queues whatever the subscriber's present demand adds to what was queued before. */
    void send(Link link) {
        Demand demand = subscriber.demand();
        Demand.Terms terms = demand.terms();
        Share share = small || terms.hedged() ? Share.WHOLE : terms.share();
        if (window < terms.cursor()) share = Share.NONE;
        // Symbols may wait in a queue, and the subscriber needs to know early that this sender has the frame.
        if (!announced && !isGuess && (beganAsGuess || share == Share.NONE || !small))
            subscriber.tell(
                    link,
                    heading(Note.begin(PacketChunk.Type.DIGEST)),
                    beganAsGuess ? guard() : PacketChunk.Guard.NONE);
        announced = !isGuess;
        if (share != Share.NONE)
            for (int block = 0; block < blocks.length; block++) send(link, block, share, demand.strand());
    }

    private void send(Link link, int blockIndex, Share share, int strand) {
        Block block = blocks[blockIndex];
        int sources = layout.sources(blockIndex);
        boolean fromFront = strand % 2 == 0;
        int count = share.sources(sources, fromFront);
        int added = 0;
        for (int i = 0; i < count; i++) {
            int index = fromFront ? i : sources - 1 - i;
            if ((block.sentSources >>> index & 1) != 0) continue;
            block.sentSources |= 1L << index;
            link.send(new Symbol(blockIndex, index));
            added++;
        }
        if (added == 0 || small || !needed()) return;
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

    private int symbolBytes() {
        return SYMBOL_HEADER_BYTES + layout.symbolBytes();
    }

    /** Becomes the frame's own transfer if it has guessed that, and otherwise ends. The subscriber keeps what it has been sent. */
    boolean confirm(OfferedFrame offered) {
        if (digest.equals(offered.digest())) isGuess = false;
        else cancel();
        return !isGuess;
    }

    /** Of two far senders, one copy on a detour is enough. */
    private PacketChunk.Guard guard() {
        Demand.Terms terms = subscriber.demand().terms();
        return switch (terms.hedged() ? Share.WHOLE : terms.share()) {
            case NONE -> PacketChunk.Guard.NONE;
            case HALF -> subscriber.demand().strand() % 2 == 0 ? PacketChunk.Guard.CUTS : PacketChunk.Guard.LOSS;
            case WHOLE -> PacketChunk.Guard.CUTS;
        };
    }

    void cancel() {
        frame = null;
    }

    private boolean needed() {
        return subscriber.awaits(window);
    }

    private WireWriter heading(WireWriter out) {
        return out.varint(subscriber.demand().racer()).signedVarint(window).digest(digest);
    }

    private final class Symbol extends PacketChunk {
        private final int block;
        private final int index;

        Symbol(int block, int index) {
            this.block = block;
            this.index = index;
        }

        @Override
        protected int size() {
            return symbolBytes();
        }

        @Override
        public void write(WireWriter out) {
            heading(out.u8((isGuess ? Type.GUESSED_SYMBOL : Type.SYMBOL).ordinal()))
                    .varint(layout.frameBytes())
                    .varint(block)
                    .u8(index);
            Objects.requireNonNull(frame).writeSymbol(out, block, index);
        }

        @Override
        protected Lane lane() {
            if (!needed()) return Lane.CATCH_UP;
            if (small) return Lane.URGENT;
            return isFetch ? Lane.FETCH : inShare() ? Lane.BULK : Lane.SPARE;
        }

        private boolean inShare() {
            Share share = subscriber.demand().terms().share();
            int sources = layout.sources(block);
            if (index >= sources) return share != Share.NONE;
            boolean fromFront = subscriber.demand().strand() % 2 == 0;
            return (fromFront ? index : sources - 1 - index) < share.sources(sources, fromFront);
        }

        @Override
        public boolean isProtected() {
            return isProtected;
        }

        /** Protected queries first, then live frames before backlogs, then the oldest window, and within it the smaller frame. */
        @Override
        protected long rank() {
            if (isFetch && !inShare()) return Long.MAX_VALUE;
            return (isProtected ? Long.MIN_VALUE / 2 : 0)
                    + (isBacklog ? Long.MAX_VALUE / 4 : 0)
                    + window * 32
                    + 32
                    - Integer.numberOfLeadingZeros(layout.frameBytes());
        }

        @Override
        protected long window() {
            return Transfer.this.window;
        }

        @Override
        public Guard guard() {
            return Transfer.this.guard();
        }

        @Override
        protected boolean obsolete() {
            return frame == null;
        }

        @Override
        protected boolean forgo() {
            if (blocks[block].surplus == 0) return false;
            blocks[block].surplus--;
            return true;
        }
    }
}
