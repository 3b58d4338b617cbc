package dev.braid.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An HTTP error, with its cause in words. A handler may throw it. */
public final class HttpError extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final @Nullable String detailName;
    private final long detail;

    public HttpError(int status, String error) {
        this(status, error, null, 0);
    }

    /** With a number that tells the client how to go on, such as {@code covered_until}. */
    public HttpError(int status, String error, @Nullable String detailName, long detail) {
        super(error, null, false, false);
        this.status = status;
        this.detailName = detailName;
        this.detail = detail;
    }

    public int status() {
        return status;
    }

    public byte[] json() {
        return Json.object(this::writeFields);
    }

    public void writeFields(JsonGenerator out) throws IOException {
        out.writeStringField("error", getMessage());
        if (detailName != null) out.writeNumberField(detailName, detail);
    }
}
