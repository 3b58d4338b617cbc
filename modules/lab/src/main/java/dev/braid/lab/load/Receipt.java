package dev.braid.lab.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.braid.lab.plan.LabFiles;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

@JsonIgnoreProperties(ignoreUnknown = true)
record Receipt(int saved, List<Long> lateWindows, long openFrom, List<String> ingest) {
    private static final ObjectReader READER = LabFiles.MAPPER.readerFor(Receipt.class);

    Receipt {
        Objects.requireNonNull(lateWindows, "late_windows");
        ingest = Objects.requireNonNullElse(ingest, List.of());
    }

    static Receipt parse(byte[] json) throws IOException {
        return READER.readValue(json);
    }
}
