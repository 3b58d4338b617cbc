package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class TableCommandTest {
    @Test
    void printedRowsAreLoadedAsTheyAre() {
        String one = "{\"k\":1,\"v\":12345678901234567.890}", two = "{\"k\":2,\"v\":null}";
        assertThat(TableCommand.printedRows(one + "\r\n\n" + two + "\n", List.of("k")))
                .containsExactly(one, two);
        assertThatThrownBy(() -> TableCommand.printedRows(one + "\n" + two.replace('2', '1'), List.of("k")))
                .hasMessageContaining("the same key");
        assertThatThrownBy(() -> TableCommand.printedRows(one + "\n" + two.substring(0, 9), List.of("k")))
                .hasMessageContaining("line 2");
    }

    @Test
    void aFileMayRepeatARowButNotGiveItsKeyToAnother() {
        var rows = new Rows(new Schema(List.of(new Field("k", Type.BIGINT, false), new Field("v", Type.BIGINT, true))));
        var seen = new HashMap<Digest, Integer>();
        LongConsumer add = value -> {
            rows.longs(0).add(1);
            rows.longs(1).add(value);
            TableCommand.dropIfRepeated(rows, List.of(0), seen);
        };
        add.accept(10);
        add.accept(10);
        assertThat(rows.size()).isOne();
        assertThatThrownBy(() -> add.accept(11)).hasMessageContaining("the same key");
    }
}
