package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayBatchTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL");
    private static final Batch RELAY = Batch.relaying(List.of(batch("a", 10, 11), batch("b", 12), batch("r", 13)));

    private final BatchParser parser = new BatchParser(SCHEMA);

    private static Batch batch(String source, long... times) {
        var rows = new Rows(SCHEMA);
        for (long time : times) rows.longs(0).add(time);
        return Batch.of(source, 10, 20, false, rows);
    }

    @Test
    void itsStoredBytesNeverChange() {
        assertThat(HexFormat.of().formatHex(RELAY.bytes()))
                .isEqualTo("0301720a0a000402" + "016102050014010001" + "0162010400180100" + "01720104001a0100");
    }

    @Test
    void itsPartsAreOneOffsAndItsOwnBatchAndReadBackFromAnExport() {
        List<Batch> parts = parser.binary(RELAY.bytes()).batch().parts();
        assertThat(parts).extracting(Batch::source).containsExactly("a", "b", "r");
        assertThat(parts.getFirst().oneOff()).isNotNull();
        assertThat(parts.getLast().bytes()).isEqualTo(batch("r", 13).bytes());
        for (Batch part : parts) {
            byte[] line = JsonRows.exportLine(part, SCHEMA, List.of());
            assertThat(parser.json(line, 0, line.length, -1).batch().bytes())
                    .as(new String(line, StandardCharsets.UTF_8))
                    .isEqualTo(part.bytes());
        }
    }

    @Test
    void theSameRowsFromAnotherRelayAreAnotherBatch() {
        Batch other = Batch.relaying(List.of(batch("a", 10, 11), batch("s")));
        assertThat(other.parts().getFirst().digest())
                .isNotEqualTo(RELAY.parts().getFirst().digest());
    }

    @Test
    void aBadRowIsListedByItsPlaceInTheRequest() {
        ParsedBatch parsed =
                parser.binary(Batch.relaying(List.of(batch("a", 10, 11), batch("b", 99, 12), batch("r", 13)))
                        .bytes());
        assertThat(parsed.rejected()).extracting(ParsedBatch.Rejection::row).containsExactly(2);
        assertThat(parsed.batch().bytes()).isEqualTo(RELAY.bytes());
    }

    @Test
    void whatIsAcceptedCanBeReadAndTheRestIsRefused() {
        byte[] whole = RELAY.bytes();
        for (int at = 0; at < whole.length; at++) {
            byte[] cut = Arrays.copyOf(whole, at);
            assertThatThrownBy(() -> parser.binary(cut)).isInstanceOf(MalformedException.class);
            for (int value = 0; value < 256; value++) {
                byte[] changed = whole.clone();
                changed[at] = (byte) value;
                Batch accepted;
                try {
                    accepted = parser.binary(changed).batch();
                } catch (MalformedException _) {
                    continue;
                }
                var rows = new Rows(SCHEMA);
                accepted.appendTo(rows);
                assertThat(rows.size()).isEqualTo(accepted.rowCount());
            }
        }
        Batch crowd = Batch.relaying(Collections.nCopies(Batch.MAX_RELAYED_SOURCES + 2, batch("a")));
        assertThatThrownBy(() -> parser.binary(crowd.bytes())).hasMessageContaining("at most 50000 sources");
    }
}
