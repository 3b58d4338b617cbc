package dev.braid.ingest.store;

import dev.braid.wire.Digest;

/**
 * An empty batch that holds some of a source's time for the trio that its bucket has come from. It is copied, disputed and sealed
 * like any batch, and makes its source awaited. No reader sees it.
 */
public final class Placeholder {
    /** The high half of every placeholder's key. */
    private static final long TAG = 0x486f_6c64_5469_6d65L;

    private Placeholder() {}

    public static Label of(Label empty) {
        return new Label(
                empty.kind(),
                new Digest(TAG, empty.key().low()),
                empty.source(),
                empty.from(),
                empty.until(),
                empty.last(),
                empty.era(),
                null,
                empty.marks());
    }

    public static boolean is(Label label) {
        return label.key().high() == TAG && label.kind() == Label.Kind.BATCH;
    }
}
