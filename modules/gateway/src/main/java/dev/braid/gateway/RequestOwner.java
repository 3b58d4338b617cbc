package dev.braid.gateway;

import dev.braid.gateway.http.Excerpt;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.Ingest;
import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Tells ingest whose request was lost, since a source that keeps trying must not be taken for dead. */
final class RequestOwner {
    /** The longest that the end of a refused body is awaited. After that, the body may have been anyone's. */
    private static final long NAMING_NANOS = 500_000_000;

    private final Loop loop;
    private final Inlet inlet;
    private final String stream;
    private final boolean binary;
    private final boolean isOneOff;

    /** Null if it may be any source. */
    private @Nullable String source = BodyPreview.NO_SOURCE;

    private boolean settled;

    RequestOwner(Loop loop, Inlet inlet, String stream, boolean binary, boolean isOneOff) {
        this.isOneOff = isOneOff;
        this.loop = loop;
        this.inlet = inlet;
        this.stream = stream;
        this.binary = binary;
    }

    void noteRefused(Excerpt body) {
        if (isOneOff) return;
        if (BodyPreview.source(body.head(), binary) instanceof String named) {
            settle(named);
            return;
        }
        body.whenComplete(() -> settle(BodyPreview.source(body.head(), body.tail(), binary)));
        if (settled) return;
        tell();
        loop.schedule(NAMING_NANOS, () -> {
            if (!settled) settle(BodyPreview.source(body.head(), binary));
        });
    }

    /** The source hears only now of an earlier refusal, and may back off from here. */
    void noteAnswered() {
        tell();
    }

    /** False if the first bytes name no source that a window could wait for. */
    boolean noteBrokenOff(byte[] head) {
        String named = BodyPreview.source(head, binary);
        if (isOneOff || named == null || named.equals(BodyPreview.NO_SOURCE)) return false;
        inlet.tell(ingest -> ingest.brokenOff(stream, named));
        return true;
    }

    private void settle(@Nullable String named) {
        source = named;
        settled = true;
        tell();
    }

    private void tell() {
        if (source instanceof String named) inlet.tell(ingest -> ingest.turnedAway(stream, named));
        else inlet.tell(Ingest::turnedAway);
    }
}
