package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Fping;
import dev.braid.agent.formats.TextValues;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each ping counts once, or the agent says that it can't tell. */
class FpingTest {
    private static final String STEADY = "::2 : xmt/rcv/%loss = 1/1/0%, min/avg/max = 151/151/151\n";

    private final List<List<Object>> rows = new ArrayList<>();
    private final List<String> complaints = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();

    private void read(String text) throws IOException {
        var sink = new Format.Sink() {
            @Override
            public boolean isLive() {
                return true;
            }

            @Override
            public void row(List<Object> values) {
                rows.add(values);
            }

            @Override
            public void bad(MalformedException cause) {
                complaints.add(cause.getMessage());
            }

            @Override
            public void remark(String message) {
                remarks.add(message);
            }
        };
        new Fping(new TextValues(null, ZoneOffset.UTC, false)).read(new BufferedReader(new StringReader(text)), sink);
    }

    private static String header(int second) {
        return "[10:%02d:%02d]\n".formatted(second / 60, second % 60);
    }

    private static String lost(int pings) {
        return "::1 : xmt/rcv/%%loss = %d/0/100%%\n".formatted(pings);
    }

    /** A real run, with one target that answers and one that doesn't. */
    private record Recording(String command, String output) {
        boolean wasKilled() {
            return command.matches("timeout \\d.*");
        }

        boolean hasReport() {
            return output.startsWith("[09:");
        }

        String withOtherTargets() {
            return output.replace("127.0.0.1", "127.0.0.2").replace("192.0.2.9", "192.0.2.8");
        }
    }

    private static List<Recording> recordings() throws IOException {
        try (var file = FpingTest.class.getResourceAsStream("/fping-5.1.txt")) {
            return Stream.of(new String(file.readAllBytes(), StandardCharsets.UTF_8).split("(?m)^\\$ "))
                    .skip(1)
                    .map(run -> run.split("\n", 2))
                    .map(parts -> new Recording(parts[0], parts[1]))
                    .toList();
        }
    }

    /** Each row's target and time, if each text is an input of its own. */
    private List<String> pingsOf(String... texts) throws IOException {
        rows.clear();
        complaints.clear();
        try {
            for (String text : texts) read(text);
        } catch (MalformedException end) {
            complaints.add(end.getMessage());
        }
        return rows.stream().map(row -> row.get(1) + " " + row.get(2)).sorted().toList();
    }

    @Test
    void eachRealRunGivesFpingsOwnCountUnlessItHasAReport() throws IOException {
        var counts = new ArrayList<Integer>();
        for (Recording run : recordings()) {
            counts.add(pingsOf(run.output()).size());
            if (run.hasReport())
                assertThat(complaints).singleElement().asString().contains("-Q", "--targets");
            else assertThat(complaints).as(run.command()).isEmpty();
        }
        assertThat(counts).containsExactly(6, 10, 6, 8, 4, 8, 0, 0, 0, 7, 3, 0, 0, 0, 1, 7, 0, 0);
    }

    @Test
    void anyTwoRealRunsInTurnGiveWhatEachGivesAloneOrAreRefused() throws IOException {
        for (Recording first : recordings())
            for (Recording second : recordings())
                for (String next : List.of(second.output(), second.withOtherTargets())) {
                    var alone = new ArrayList<>(pingsOf(first.output()));
                    // A list of every time is no report.
                    alone.addAll(pingsOf(
                            second.command().matches(".*-C.*-Q.*") ? next.replaceAll(".*(xmt|]).*\n", "") : next));
                    Collections.sort(alone);
                    String both = first.output() + next;
                    List<String> together = pingsOf(both);
                    boolean isQuietAfterKill =
                            first.wasKilled() && next.equals(second.output()) && !next.contains("], ");
                    if (first.hasReport() || second.hasReport() || isQuietAfterKill) {
                        assertThat(complaints).as("%s", both).isNotEmpty();
                        assertThat(together).allMatch(alone::remove);
                    } else {
                        assertThat(together).as("%s", both).isEqualTo(alone);
                        assertThat(complaints).as("%s", both).isEmpty();
                    }
                }
    }

    @Test
    void soDoAnyTwoSideBySideWithTargetsOfTheirOwn() throws IOException {
        var random = new Random(52);
        for (Recording one : recordings())
            for (Recording other : recordings())
                for (int draw = 0; draw < 10 && !one.hasReport() && !other.hasReport(); draw++) {
                    List<String> alone = pingsOf(one.output(), other.withOtherTargets());
                    var left = new ArrayList<>(List.of(bursts(one.output()), bursts(other.withOtherTargets())));
                    var both = new StringBuilder();
                    for (; !left.isEmpty(); left.removeIf(List::isEmpty))
                        both.append(left.get(random.nextInt(left.size())).removeFirst());
                    assertThat(pingsOf(both.toString())).as("%s", both).isEqualTo(alone);
                    assertThat(complaints).as("%s", both).isEmpty();
                }
    }

    /** What fping prints at one time: a ping's line, a report or the final summary. */
    private static List<String> bursts(String output) {
        var bursts = new ArrayList<>(List.of(""));
        for (String line : output.lines().toList()) {
            bursts.add(bursts.removeLast() + line + "\n");
            if (line.contains("], ") || line.startsWith("192.")) bursts.add("");
        }
        return bursts;
    }

    private static String reply(int number, String time, String mean, int lossPercent) {
        return "[%d.5] ::2 : [%d], 64 bytes, %s ms (%s avg, %d%% loss)\n"
                .formatted(1799145600 + number, number, time, mean, lossPercent);
    }

    private List<Object> roundTrips() {
        return rows.stream().map(List::getLast).toList();
    }

    /** As when the agent restarts on a pipe that stays open. */
    @Test
    void twoAgentsThatShareARealRunAtAnyLineCountNoPingTwice() throws IOException {
        for (Recording run : recordings()) {
            List<String> whole = pingsOf(run.output());
            for (int cut = 0; !run.hasReport() && cut >= 0; cut = run.output().indexOf('\n', cut + 1)) {
                String rest =
                        run.output().substring(Math.min(cut + 1, run.output().length()));
                // Totals with nothing before them are a quiet run's.
                if (run.output().contains("], ") && !rest.contains("], ")) continue;
                List<String> shared = pingsOf(run.output().substring(0, cut + 1), rest);
                if (cut > 0) assertThat(shared).as("%s", rest).isEqualTo(whole);
            }
        }
    }

    @Test
    void noDrawnReportGivesARowWhereverItsHeaderLands() throws IOException {
        var random = new Random(60);
        String reply = "::9 : [%d], 64 bytes, 1.0 ms";
        for (int draw = 0; draw < 500; draw++) {
            var text = new StringBuilder();
            int replies = 0;
            for (int report = random.nextInt(4); report >= 0; report--) {
                if (random.nextBoolean()) text.append(reply.formatted(replies++) + (random.nextBoolean() ? "\n" : ""));
                text.append(header(random.nextInt(600)));
                for (int line = random.nextInt(3); line >= 0; line--)
                    text.append(random.nextBoolean() ? lost(random.nextInt(9)) : STEADY);
            }
            assertThat(pingsOf(text.toString()))
                    .as("%s", text)
                    .hasSizeLessThanOrEqualTo(replies)
                    .allMatch(ping -> ping.endsWith(" 1000"));
            assertThat(complaints).isNotEmpty().allMatch(each -> each.contains("interval reports"));
        }
    }

    @Test
    void aSecondReplyWithTheFirstsTimeAndNoStampIsRefused() throws IOException {
        read("::2 : [0], 64 bytes, 151 ms (151 avg, 0% loss)\n".repeat(2));
        assertThat(rows).hasSize(1);
        assertThat(complaints).singleElement().asString().contains("-D");
    }

    @Test
    void aTargetThatNothingCouldBeSentToHasItsRunsTime() throws IOException {
        read(reply(0, "151", "151", 0) + "\n" + STEADY + lost(1) + lost(2));
        assertThat(rows).map(List::getFirst).containsExactly(1799145600500L, 1799145600500L, null, null);
        assertThat(complaints).isEmpty();
    }

    @Test
    void pingsThatFpingCouldNotSendCountAsLostOnceTheOutageEnds() throws IOException {
        read(reply(0, "1.0", "1.0", 0) + reply(3, "1.0", "1.0", 50) + reply(4, "1.0", "1.0", 40)
                + reply(5, "1.0", "1.0", 33) + reply(6, "1.0", "1.0", 28)
                + "\n::2 : xmt/rcv/%loss = 7/5/28%, min/avg/max = 1.0/1.0/1.0\n");
        assertThat(roundTrips()).containsExactly(1000L, 1000L, 1000L, 1000L, null, null, 1000L);
        assertThat(complaints).isEmpty();
    }

    @Test
    void linesThatAreMissingOrOvertakenAreNoLosses() throws IOException {
        read(String.join(
                "",
                IntStream.of(0, 2, 1, 6, 7, 8, 9)
                        .mapToObj(i -> reply(i, "1.0", "1.0", 0))
                        .toList()));
        read(String.join(
                "",
                IntStream.of(900, 902, 901, 903, 904, 905)
                        .mapToObj(i -> reply(i, "1.0", "1.0", 0))
                        .toList()));
        assertThat(roundTrips()).hasSize(7 + 6).doesNotContainNull();
    }

    @Test
    void aDuplicateReplyIsNoPingButASecondMentionsIs() throws IOException {
        String later = reply(1, "1.0", "1.0", 0).repeat(2);
        read(reply(0, "1.0", "1.0", 0) + reply(0, "3.0", "2.0", 0) + later
                + "\n::2 : xmt/rcv/%loss = 4/4/0%, min/avg/max = 1.0/1.5/3.0\n");
        assertThat(rows).hasSize(2);
        read(reply(0, "1.0", "1.0", 0) + reply(0, "3.0", "3.0", 0) + later);
        assertThat(rows).hasSize(2 + 4);
        read(stamped(".91194", 0, "1.00", "1.00") + stamped(".91200", 0, "1.00", "1.00") + later);
        assertThat(rows).hasSize(2 + 4 + 2);
        assertThat(complaints).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({".10005, 130, 1", ".10005, 131, 1", ".10105, 130, 2", ".11005, 131, 2"})
    void soItIsWhereTimesAreWholeMilliseconds(String stamp, String time, int pings) throws IOException {
        assertThat(pingsOf(stamped(".10000", 0, "130", "130") + stamped(stamp, 0, time, time)))
                .hasSize(pings);
    }

    private static String stamped(String fraction, int number, String time, String mean) {
        return reply(number, time, mean, 0).replace(".5]", fraction + "]");
    }

    @Test
    void aSecondMentionThatLooksLikeADuplicateLosesNoReply() throws IOException {
        String first = stamped(".10001", 0, "30.2", "30.2");
        assertThat(pingsOf(first + stamped(".10190", 0, "30.9", "30.9"))).hasSize(2);
        String faster = stamped(".1", 1, "30.4", "30.3") + stamped(".2", 1, "30.2", "30.2");
        assertThat(pingsOf(first + first + faster))
                .as("read late, and so together")
                .hasSize(4);
        assertThat(pingsOf(first + stamped(".1", 1, "30.2", "30.2").repeat(2)
                        + "::2 : [0], timed out (30.2 avg, 50% loss)\n"))
                .as("with a long timeout")
                .hasSize(4);
    }

    @Test
    void aReportOnSigquitRepeatsNoPingsOwnLine() throws IOException {
        String reply = "::2 : [%d], 64 bytes, 151 ms\n";
        read(reply.formatted(0) + header(0) + STEADY + reply.formatted(1) + header(1) + STEADY + "\n"
                + STEADY.replace("1/1/0", "2/2/0"));
        assertThat(rows).hasSize(2);
        assertThat(complaints).hasSize(2).allMatch(each -> each.contains("SIGQUIT"));
    }

    @Test
    void pingsFromBeforeTheInputBeganAreNeitherLostNorSentAgain() throws IOException {
        read("::2 : [9], 64 bytes, 151 ms\n\n" + STEADY.replace("1/1/0", "10/9/10"));
        assertThat(rows).hasSize(1);
        assertThat(complaints).singleElement().asString().contains("may be missing");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ICMPv6 Destination Unreachable (Address unreachable) from ::9 for ICMPv6 Echo Request sent to ::1",
                "ICMP Time Exceeded from ::9 for ICMP Timestamp Request sent to ::1",
                "::1: error while sending ping: No route to host",
                "::1 : error while sending ping",
                "fping: warning: timeout (-t) value larger than period (-p) produces unexpected results",
                "Some words of a later version"
            })
    void noRemarkCostsAnything(String remark) throws IOException {
        read(remark + "\n::1 : [0], timed out\n" + remark + "\n::1 : [1], 64 bytes, 1.0 ms\n");
        assertThat(rows).hasSize(2);
        assertThat(complaints).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "::1 is alive",
                "{\"resp\": {\"host\": \"some host\"}}",
                "SET xmt = 1",
                "64 bytes from ::1: icmp_seq=1 ttl=64 time=0.05 ms",
                "imed out (NaN avg, 100% loss)"
            })
    void butOtherOutputIsRefused(String text) throws IOException {
        read(text);
        assertThat(complaints).singleElement().asString().contains("not the output of fping");
    }
}
