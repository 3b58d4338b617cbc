package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Fping;
import dev.braid.agent.formats.TextValues;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behaviour, and is reported once it passes. */
class OpenBugsTest {
    @Test
    @ExpectedToFail("A total that stands still for over ten intervals is taken for a dead host's new losses")
    void cumulativeFpingWithPingsTwelveIntervalsApartCountsNoPingTwice() throws IOException {
        int pings = 5;
        var text = new StringBuilder();
        for (int sent = 1; sent <= pings; sent++)
            text.repeat("[10:53:57]\n::1 : xmt/rcv/%%loss = %d/0/100%%\n".formatted(sent), 12);
        assertThat(rowsOf(text.toString())).as("the rows of %d pings", pings).isLessThanOrEqualTo(pings);
    }

    @Test
    @ExpectedToFail("In a first interval, a second entry with equal figures looks just like the final summary")
    void aTargetThatIsListedTwiceCountsEveryPing() throws IOException {
        String interval = "[10:53:57]\n" + "::1 : xmt/rcv/%%loss = 1/1/0%%, min/avg/max = %1$s/%1$s/%1$s\n".repeat(2);
        assertThat(rowsOf(interval.formatted("1.0") + interval.formatted("2.0")))
                .isEqualTo(4);
    }

    private static int rowsOf(String text) throws IOException {
        var rows = new ArrayList<List<Object>>();
        var sink = new Format.Sink() {
            @Override
            public void row(List<Object> values) {
                rows.add(values);
            }

            @Override
            public void bad(MalformedException cause) {
                // Refusing such input is right too.
            }
        };
        new Fping(new TextValues(null, ZoneOffset.UTC, false)).read(new BufferedReader(new StringReader(text)), sink);
        return rows.size();
    }
}
