package dev.braid.client;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's final no: asking again would not help. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private static final Pattern OTHER_COLUMNS =
            Pattern.compile("Braid-Columns doesn't match the columns of .*?: (ts .*)", Pattern.DOTALL);

    private final int status;
    private final String reason;
    private final boolean blamesContent;

    /** With a 409, the end of the source's newest saved batch, or zero. */
    final long coveredUntil;

    RefusedException(int status, String reason, long coveredUntil) {
        this(status, reason, coveredUntil, status == 400 || status == 409 || status == 413 || status == 422);
    }

    private RefusedException(int status, String reason, long coveredUntil, boolean blamesContent) {
        super("refused with " + status + ": " + reason);
        this.status = status;
        this.reason = reason;
        this.coveredUntil = coveredUntil;
        this.blamesContent = blamesContent;
    }

    /** The stream's columns as the node knows them, if those are why it refused. Otherwise empty. */
    String knownColumns() {
        Matcher mismatch = OTHER_COLUMNS.matcher(reason);
        return mismatch.matches() ? mismatch.group(1) : "";
    }

    /** The other 422, for a clock that is ahead, must stop a writer: its rows would be refused too. */
    boolean saysExpired() {
        return status == 422 && reason.contains("older than");
    }

    /** It says nothing of the other nodes, which may have the window. */
    boolean saysNotKept() {
        return status == 410 && reason.contains("no longer kept");
    }

    /** It holds only for its own request. Another, which arrives when the batch no longer is ahead, saves it. */
    boolean saysAhead() {
        return status == 422 && reason.contains("ahead of");
    }

    /** A node that lacks only the sender's last columns may yet hear of them, as it may of a new stream. */
    RefusedException givenColumns(String declared) {
        String known = knownColumns().replace(" NOT NULL", "");
        boolean behind = !known.isEmpty() && declared.replace(" NOT NULL", "").startsWith(known + ", ");
        return behind ? new RefusedException(status, reason, coveredUntil, false) : this;
    }

    public int status() {
        return status;
    }

    /** Otherwise the token, the address or the stream is at fault, and the same batch may be saved once that is mended. */
    public boolean blamesContent() {
        return blamesContent;
    }
}
