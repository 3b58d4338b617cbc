package dev.braid.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row's input order stays with it in every form of its batch. */
class InputOrderTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, n BIGINT NOT NULL");
    private static final List<String> ALL = List.of("1 900 7", "2 0 0", "3 4000 5");

    private final BatchParser parser = new BatchParser(SCHEMA);

    private static Rows rows() {
        var rows = new Rows(SCHEMA);
        for (long n = 1; n <= 3; n++) {
            rows.longs(0).add(1000 * n);
            rows.longs(1).add(n);
        }
        rows.order().set(0, 900, 7);
        rows.order().set(2, 4000, 5);
        return rows;
    }

    private static List<String> shown(Batch batch) {
        var rows = new Rows(SCHEMA);
        batch.appendTo(rows);
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.longs(1).get(row) + " " + rows.order().ownMillis(row) + " "
                        + rows.order().place(row))
                .toList();
    }

    private Batch request(String json) {
        return parser.request(json.getBytes(UTF_8), null, new Digest(1, 2)).batch();
    }

    @Test
    void throughRelaysRejectionsAndExports() {
        Batch whole = Batch.of("p", 0, 4000, false, rows());
        assertThat(shown(parser.binary(whole.bytes()).batch())).isEqualTo(ALL);
        assertThat(whole.fits(SCHEMA)).isTrue();
        assertThat(shown(Batch.relaying(List.of(whole, Batch.of("relay", 0, 4000, false, new Rows(SCHEMA))))))
                .isEqualTo(ALL);
        assertThat(shown(parser.binary(Batch.of("p", 2000, 4000, false, rows()).bytes())
                        .batch()))
                .isEqualTo(ALL.subList(1, 3));

        for (int pieceBytes : new int[] {1, 1000}) {
            var text = new ByteArrayOutputStream();
            for (var line = new ExportLine(whole, SCHEMA, List.of(), OptionalLong.empty()); !line.isDone(); )
                text.writeBytes(line.next(pieceBytes));
            assertThat(request(text.toString(UTF_8)).digest()).isEqualTo(whole.digest());
        }
    }

    @Test
    void aRequestsOrderGoesByPositionsWhicheverRowsAreBad() {
        String rest = """
                "input_order": [[1, 1], [4000, 5], null, [900, 7]], "source": "p",
                "rows": [{"ts": 1, "n": "x"}, {"ts": 3000, "n": 3}, {"ts": 2000, "n": 2}, {"ts": 1000, "n": 1, "other": 1}]}""";
        assertThat(shown(request("{" + rest))).isEqualTo(ALL);
        assertThat(shown(request("{\"from\": 0, \"until\": 4000, " + rest))).isEqualTo(ALL.reversed());
        Batch untimed = request("{\"source\": \"p\", \"rows\": [{\"n\": 1}], \"input_order\": [[900, 7]]}");
        assertThat(shown(untimed.stampedAt(5000))).containsExactly("1 900 7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "[7]", "[[7]]", "[[7, 7, 7]]", "[[7, 0]]", "[[7, -1]]", "[[-1, 7]]", "[[true, 7]]"})
    void anyOtherFormIsRefused(String order) {
        assertThatThrownBy(() -> request("{\"source\": \"p\", \"rows\": [{\"n\": 1}], \"input_order\": " + order + "}"))
                .isInstanceOf(MalformedException.class)
                .hasMessageStartingWith("input_order: ");
    }
}
