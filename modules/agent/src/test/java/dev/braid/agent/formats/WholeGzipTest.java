package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class WholeGzipTest {
    @Test
    void joinedFilesAreWholeOnlyAtTheEndOfAPart() throws IOException {
        var joined = new ByteArrayOutputStream();
        for (int part = 0; part < 2; part++)
            try (var out = new GZIPOutputStream(joined)) {
                out.write(new byte[1000]);
            }
        byte[] bytes = joined.toByteArray();
        for (int length = 1; length <= bytes.length; length++) {
            var cut = new ByteArrayInputStream(bytes, 0, length);
            if (length % (bytes.length / 2) == 0)
                assertThat(new WholeGzip(cut).readAllBytes()).hasSize(2000 * length / bytes.length);
            else
                assertThatThrownBy(() -> new WholeGzip(cut).readAllBytes())
                        .as("%d bytes", length)
                        .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void anyNumberOfEmptyPartsMayBeJoined() throws IOException {
        var joined = new ByteArrayOutputStream();
        for (int part = 0; part <= 50_000; part++)
            try (var out = new GZIPOutputStream(joined)) {
                if (part % 25_000 == 0) out.write(7);
            }
        try (var in = new WholeGzip(new ByteArrayInputStream(joined.toByteArray()))) {
            assertThat(in.readAllBytes()).containsExactly(7, 7, 7);
        }
    }
}
