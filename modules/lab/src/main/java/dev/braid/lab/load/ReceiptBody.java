package dev.braid.lab.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.braid.lab.plan.LabFiles;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

@JsonIgnoreProperties(ignoreUnknown = true)
record ReceiptBody(int saved, List<Long> lateWindows, long openFrom, List<String> ingest) {
    private static final ObjectReader READER = LabFiles.MAPPER.readerFor(ReceiptBody.class);

    ReceiptBody {
        Objects.requireNonNull(lateWindows, "late_windows");
        ingest = Objects.requireNonNullElse(ingest, List.of());
    }

    static ReceiptBody parse(byte[] json) throws IOException {
        return READER.readValue(json);
    }
}
