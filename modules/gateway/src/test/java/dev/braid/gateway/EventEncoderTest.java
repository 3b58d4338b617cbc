package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Schema;
import dev.braid.results.ResultWindow;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventEncoderTest {
    @Test
    void keepsNoRowsOfTheLastWindow() {
        var encoder = new EventEncoder("q");
        var rows = new WeakReference<>(encode(encoder));
        System.gc();
        assertThat(rows.refersTo(null)).isTrue();
        Reference.reachabilityFence(encoder);
    }

    @Test
    void onlyAPartialWindowSaysSo() {
        var encoder = new EventEncoder("q");
        var partial = new ResultWindow(1, 0, List.of(), new byte[0], 0, true, 0, null, Schema.of());
        assertThat(encoder.sharedHead(partial, false)).asString().contains("\"partial\":true");
        assertThat(encoder.sharedHead(new ResultWindow(2, 0, List.of(), new byte[0]), false))
                .asString()
                .doesNotContain("partial");
    }

    @Test
    void eachTenantsPartOfAWindowHasItsOwnCountOfFurtherRows() {
        var encoder = new EventEncoder("q");
        var cut = new ResultWindow(1, 0, List.of(), new byte[0], 500, false, 0, null, Schema.of());
        var whole = new ResultWindow(1, 0, List.of(), new byte[0]);
        for (int turn = 0; turn < 2; turn++) {
            assertThat(encoder.sharedHead(cut, false)).asString().contains("\"more_rows\":500");
            assertThat(encoder.sharedHead(whole, false)).asString().doesNotContain("more_rows");
        }
    }

    private static byte[] encode(EventEncoder encoder) {
        var window = new ResultWindow(7, 0, List.of(), new byte[1 << 20]);
        assertThat(encoder.sharedHead(window, false)).asString().contains("id: 7");
        return window.rowsJson();
    }
}
