package dev.braid.client;

import java.io.IOException;

/** A node's final no: asking again would not help. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    RefusedException(int status, String reason) {
        super("refused with " + status + ": " + reason);
        this.status = status;
    }

    public int status() {
        return status;
    }

    /** Otherwise the token, the address or the stream is at fault, and the same batch may be saved once that is mended. */
    boolean blamesContent() {
        return status == 400 || status == 409 || status == 413 || status == 422;
    }
}
