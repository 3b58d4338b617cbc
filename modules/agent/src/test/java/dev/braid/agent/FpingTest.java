package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Fping;
import dev.braid.agent.formats.FpingCommand;
import dev.braid.agent.formats.FpingMemory;
import dev.braid.agent.formats.TextValues;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each ping counts once, or the agent says that it can't tell. */
class FpingTest {
    private static final String STEADY = "::2 : xmt/rcv/%loss = 1/1/0%, min/avg/max = 151/151/151\n";

    private final List<List<Object>> rows = new ArrayList<>();
    private final List<String> complaints = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();
    private boolean commandSaysCumulative;
    private @Nullable Path spool;

    /** As from a running fping, whose next line is never there yet. */
    private void read(String text) throws IOException {
        read(text, true);
    }

    private void read(String text, boolean live) throws IOException {
        var sink = new Format.Sink() {
            @Override
            public boolean isLive() {
                return live;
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
        var lines = new BufferedReader(new StringReader(text)) {
            @Override
            public boolean ready() {
                return false;
            }
        };
        new Fping(new TextValues(null, ZoneOffset.UTC, false), () -> commandSaysCumulative, new FpingMemory(spool))
                .read(lines, sink);
    }

    private static String header(int second) {
        return "[10:%02d:%02d]\n".formatted(second / 60, second % 60);
    }

    private static String lost(int pings) {
        return "::1 : xmt/rcv/%%loss = %d/0/100%%\n".formatted(pings);
    }

    private static String eachSecond(int reports, IntFunction<String> lines) {
        return String.join(
                "",
                IntStream.range(0, reports)
                        .mapToObj(i -> header(i) + lines.apply(i))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"12,1,false", "12,1,true", "30,1,true", "2,5,false"})
    void steadyReportsAreNotHeldBackForLong(int reports, int pings, boolean withAnswers) throws IOException {
        read(eachSecond(reports, _ -> lost(pings) + (withAnswers ? STEADY : "")));
        assertThat(rows).hasSize(reports * (pings + (withAnswers ? 1 : 0)));
        assertThat(complaints).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2,1", "1,1", "1,2", "1,10"})
    void cumulativeIntervalsAreRefusedBeforeAPingCountsTwice(int pingsAStep, int intervalsAStep) {
        assertThatThrownBy(() -> read(eachSecond(5 * intervalsAStep, i -> lost(pingsAStep * (1 + i / intervalsAStep)))))
                .hasMessageEndingWith("give -Q only the seconds");
        assertThat(rows).hasSize(pingsAStep);
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 60, 600})
    void aFileOfCumulativeIntervalsCountsNoPingTwiceHoweverFarApartTheyAre(int intervalsAPing) {
        assertThatThrownBy(() -> read(eachSecond(5 * intervalsAPing, i -> lost(1 + i / intervalsAPing)), false))
                .hasMessageEndingWith("give -Q only the seconds");
        assertThat(rows).hasSize(1);
    }

    @Test
    void norDoesOneThatEndsLongAfterItsSecondPing() {
        assertThatThrownBy(() -> read(eachSecond(100, i -> lost(1 + i / 60)), false))
                .hasMessageEndingWith("give -Q only the seconds");
        assertThat(rows).hasSize(1);
    }

    @Test
    void aFileOfSteadyReportsCountsThemAll() throws IOException {
        read(eachSecond(30, _ -> STEADY), false);
        assertThat(rows).hasSize(30);
        assertThat(complaints).isEmpty();
    }

    /** Until the second ping, these are the very bytes of a steady host's ordinary reports, and no command tells. */
    @ParameterizedTest
    @ValueSource(ints = {12, 60})
    void thoseWhosePingsAreFurtherApartAreRefusedAtTheSecondPingWithTheHarmDone(int intervalsAPing) {
        assertThatThrownBy(() -> read(eachSecond(5 * intervalsAPing, i -> lost(1 + i / intervalsAPing))))
                .hasMessageContainingAll("cumulative", (intervalsAPing - 1) + " rows have repeated");
        assertThat(rows).hasSize(intervalsAPing);
    }

    @Test
    @ExpectedToFail(because = "A dead host's ordinary reports have the same bytes", with = "miscounted")
    void aCumulativeRunWhoseCommandIsHiddenCountsNoPingTwice() throws IOException {
        read(eachSecond(12, _ -> lost(1)));
        assertThat(rows).as("miscounted").hasSize(1);
    }

    @Test
    void cumulativeIntervalsWithPingsTwelveApartCountNoPingTwice() {
        commandSaysCumulative = true;
        assertThatThrownBy(() -> read(eachSecond(5 * 12, i -> lost(1 + i / 12))))
                .hasMessageContaining("cumulative");
        assertThat(rows).hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void norDoThoseOfAHostThatAnswersHoweverFarApartItsPingsAre() {
        commandSaysCumulative = true;
        String answered = "::2 : xmt/rcv/%%loss = %d/%<d/0%%, min/avg/max = 1.0/1.0/1.0\n";
        assertThatThrownBy(() -> read(eachSecond(5 * 60, i -> lost(1 + i / 60) + answered.formatted(1 + i / 60))))
                .hasMessageContaining("cumulative");
        assertThat(rows).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ':', textBlock = """
            fping -l -Q 1,cumulative 192.0.2.1                          : true
            ssh probe /usr/bin/fping -lAQ0.5,cumulative 192.0.2.1       : true
            fping --loop --squiet=10,cumulative 192.0.2.1               : true
            fping -l -Q 1 cumulative.example                            : false
            fping -l -Q 1,cumulative 192.0.2.1 & fping -l -Q 1 192.0.2.1 : false
            braid agent --format fping                                  : false
            """)
    void thePipelinesCommandsTellWhetherItIsCumulative(String command, boolean expected) throws IOException {
        Process pipeline = new ProcessBuilder("setsid", "sh", "-c", "echo; read line", command).start();
        try {
            assertThat(pipeline.inputReader().readLine()).isEmpty();
            assertThat(FpingCommand.isCumulativeBeside(pipeline.toHandle())).isEqualTo(expected);
            assertThat(FpingCommand.isCumulativeBeside(ProcessHandle.current())).isFalse();
        } finally {
            pipeline.destroy();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 9})
    void theFinalSummaryTellsWhetherAShortRunWasCumulative(int total) throws IOException {
        read(header(0) + lost(2) + header(1) + lost(5) + lost(total));
        assertThat(rows).hasSize(total);
        assertThat(complaints).as("a killed run and another print the same").hasSize(total < 2 + 5 ? 1 : 0);
    }

    @Test
    void aTotalBelowTheRowsIsReported() throws IOException {
        read(eachSecond(20, _ -> lost(1)) + lost(1));
        assertThat(complaints).singleElement().asString().contains("19 rows have repeated");
    }

    @Test
    void aRunThatPrintsEveryTimeEndsItsIntervals() throws IOException {
        read(eachSecond(3, _ -> lost(1)) + "::1 : - - - -\n");
        assertThat(rows).hasSize(4);
        assertThat(complaints).isEmpty();
    }

    @Test
    void aTargetThatIsListedTwiceCountsEveryPing() throws IOException {
        read(eachSecond(3, i -> STEADY + STEADY.replace("151", "15" + (i + 1))));
        assertThat(rows).hasSize(6);
        read(eachSecond(3, _ -> lost(1).repeat(2) + STEADY) + lost(4).repeat(2) + STEADY.replace("1/1/0", "4/4/0"));
        assertThat(rows).hasSize(6 + 12);
        assertThat(complaints).isEmpty();
    }

    /** A loop of runs that each end with their first interval prints the very same. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 30})
    void linesThatNeverDifferAreRefusedWithinFourReports(int reports) throws IOException {
        read(eachSecond(reports, _ -> lost(2).repeat(2)));
        assertThat(rows).hasSize(2 * reports);
        assertThat(complaints).hasSize((reports + 3) / 4).allMatch(each -> each.contains("listed twice"));
    }

    @Test
    void quietRunsBetweenAnotherRunsReportsAllCount() throws IOException {
        String report = "::2 : xmt/rcv/%%loss = %d/%<d/0%%, min/avg/max = 1.0/2.0/3.%d\n";
        read(lost(1)
                + eachSecond(6, i -> report.formatted(8, 9 - i) + lost(1).repeat(3 + i % 2))
                + report.formatted(54, 9)
                + lost(1).repeat(6));
        assertThat(rows).hasSize(54 + 28);
        assertThat(complaints).isEmpty();
    }

    /** One quiet run that gets SIGQUIT prints the very same. */
    @Test
    void pingsThatASummaryFarBeyondTheReportsMayRepeatAreRefused() throws IOException {
        read(header(0) + lost(3) + lost(300));
        assertThat(rows).hasSize(300);
        assertThat(complaints).singleElement().asString().contains("killed");
    }

    @Test
    @ExpectedToFail(
            because = "These are the very bytes of one run that is stopped in its second interval",
            with = "miscounted")
    void aShortQuietRunAfterAKilledOneCountsOrIsRefused() throws IOException {
        read(header(0) + lost(4) + lost(7));
        assertThat(rows.size() == 4 + 7 || !complaints.isEmpty())
                .as("miscounted")
                .isTrue();
    }

    @Test
    @ExpectedToFail(because = "The second mention has the very bytes of the first one's totals", with = "miscounted")
    void aFirstTargetThatIsListedTwiceAndHasJustLostAPingCountsOnce() throws IOException {
        String replies = "::2 : xmt/rcv/%%loss = %d/%d/0%%, min/avg/max = 151/151/151\n";
        read(header(0)
                + STEADY
                + replies.formatted(2, 2)
                + header(1)
                + replies.formatted(3, 2)
                + replies.formatted(2, 2)
                + replies.formatted(5, 4)
                + replies.formatted(5, 5));
        assertThat(rows).as("miscounted").hasSize(10);
    }

    @Test
    void reportsThatComeAtOnceKeepTheirTotalsApart() throws IOException {
        String other = lost(5).replace("::1", "::3");
        read(header(0)
                + header(0)
                + lost(5)
                + other
                + header(1)
                + other
                + header(1)
                + lost(5)
                + header(2)
                + header(2)
                + lost(5)
                + other
                + lost(17).replace("::1", "::3")
                + lost(17));
        assertThat(rows).hasSize(34);
        assertThat(complaints).isEmpty();
    }

    @Test
    void aRunWhosePingsAllTimeOutAfterItsLastReportCountsWhole() throws IOException {
        read(header(0) + lost(0) + lost(4));
        assertThat(rows).hasSize(4);
        assertThat(complaints).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 2000, 2900, 5000, 10_000})
    void soDoesAnyWholeRunWithALongTimeout(int timeoutMillis) throws IOException {
        var random = new Random(52);
        int doubted = 0;
        for (int draw = 0; draw < 1000; draw++) {
            var run = new FpingLoops(random, timeoutMillis);
            assertThat(outcomes(pingsOf(run.output()))).as("%s", run.output()).isEqualTo(run.outcomes());
            if (!complaints.isEmpty()) doubted++;
        }
        assertThat(doubted).as("those that read like quiet runs beside another").isLessThan(5);
    }

    @Test
    @ExpectedToFail(because = "Two quiet runs beside the first target's have the same bytes", with = "refused")
    void aRunThatIsStoppedAfterOneReportWhileATargetAwaitsTimeoutsGetsNoComplaint() throws IOException {
        read(header(0) + STEADY.replace("1/1/", "3/3/") + lost(1) + STEADY.replace("1/1/", "4/4/") + lost(1));
        assertThat(complaints).as("refused").isEmpty();
    }

    @Test
    @ExpectedToFail(
            because = "A whole run whose first timeouts end after its last report has the same bytes",
            with = "miscounted")
    void totalsJustAfterARestartRepeatNoLossOfADeadTarget() throws IOException {
        read(header(0) + lost(0) + lost(4));
        assertThat(rows).as("miscounted").isEmpty();
    }

    @Test
    @ExpectedToFail(because = "A target that is listed twice has the same bytes", with = "miscounted")
    void aDuplicateWithTheFirstRepliesTimeAndNoStampIsNoPing() throws IOException {
        read("::2 : [0], 64 bytes, 151 ms (151 avg, 0% loss)\n".repeat(2));
        assertThat(rows).as("miscounted").hasSize(1);
    }

    @Test
    @ExpectedToFail(because = "A run that began a second earlier has the same bytes", with = "miscounted")
    void aSigquitInTheFirstSecondOfVersion56CountsNoPingTwice() throws IOException {
        read(eachSecond(6, i -> STEADY.replace("151", "15" + Math.max(1, i))));
        assertThat(rows).as("miscounted").hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 10})
    void totalsSendNoPingsFromBeforeTheInputBegan(int reports, @TempDir Path directory) throws IOException {
        // Ten reports show the period, which is enough with a new spool too.
        spool = reports < 10 ? directory : null;
        read(eachSecond(10, _ -> lost(5)));
        read("");
        rows.clear();
        read(eachSecond(reports, _ -> lost(5)) + lost(9000));
        assertThat(rows).hasSize(5 * reports);
        assertThat(complaints).singleElement().asString().contains("lines were lost");
    }

    @Test
    void quietRunsThatGetSigquitCountWholeWithOneSpool(@TempDir Path directory) throws IOException {
        spool = directory;
        read(header(0) + lost(3) + lost(300));
        read(header(0) + lost(3) + lost(300));
        assertThat(rows).hasSize(600);
    }

    @Test
    @ExpectedToFail(because = "The killed run would print the same if it had gone on", with = "left out")
    void alsoAfterARunThatWasKilled(@TempDir Path directory) throws IOException {
        spool = directory;
        read(header(0) + lost(3));
        read(header(0) + lost(3) + lost(300));
        assertThat(rows).as("left out").hasSize(303);
    }

    /** A few draws have quiet runs whose lines are just what another run's totals would be, as in the known issue. */
    @Test
    void drawnLoopsSideBySideCountNoPingTwiceAndHardlyEverMissOne() throws IOException {
        var random = new Random(52);
        int refused = 0;
        int missed = 0;
        for (int draw = 0; draw < 4000; draw++) {
            var loops = new FpingLoops(random);
            List<String> counted = outcomes(pingsOf(loops.output()));
            assertThat(counted.size())
                    .as("%s", loops.output())
                    .isLessThanOrEqualTo(loops.outcomes().size());
            if (!complaints.isEmpty()) refused++;
            else if (!counted.equals(loops.outcomes())) missed++;
        }
        assertThat(refused).isLessThan(80);
        assertThat(missed).isLessThan(8);
    }

    private static List<String> outcomes(List<String> pings) {
        return pings.stream()
                .map(ping -> ping.replaceFirst(" \\d+", " answered"))
                .toList();
    }

    /** A real run, with one target that answers and one that doesn't. */
    private record Recording(String command, String output) {
        boolean wasKilled() {
            return command.matches("timeout \\d.*");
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
        for (String text : texts) read(text);
        return rows.stream().map(row -> row.get(1) + " " + row.get(2)).sorted().toList();
    }

    @Test
    void eachRealRunGivesFpingsOwnCount() throws IOException {
        var counts = new ArrayList<Integer>();
        for (Recording run : recordings()) {
            counts.add(pingsOf(run.output()).size());
            assertThat(complaints).as(run.command()).isEmpty();
        }
        assertThat(counts).containsExactly(6, 10, 6, 8, 4, 8, 14, 34, 14, 7, 3, 5, 7, 9, 1, 7, 19, 9);
    }

    @Test
    void anyTwoRealRunsInTurnGiveWhatEachGivesAlone() throws IOException {
        for (Recording first : recordings())
            for (Recording second : recordings())
                for (String next : List.of(second.output(), second.withOtherTargets())) {
                    List<String> alone = pingsOf(first.output(), next);
                    String both = first.output() + next;
                    List<String> together = pingsOf(both);
                    if (first.wasKilled() && next.equals(second.output()) && !complaints.isEmpty())
                        assertThat(outcomes(alone)).as("%s", both).containsSubsequence(outcomes(together));
                    else {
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
                for (int draw = 0; draw < 10; draw++) {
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

    @Test
    void totalsThatAlternateOrLackTheirFirstLinesCountOnce() throws IOException {
        IntFunction<String> report = host -> lost(4).replace("::1", "::" + host);
        IntFunction<String> total = host -> lost(5).replace("::1", "::" + host);
        String reports = header(0) + report.apply(1) + report.apply(2) + header(0) + report.apply(3) + report.apply(4);
        assertThat(pingsOf(reports + total.apply(1) + total.apply(3) + total.apply(2) + total.apply(4)))
                .hasSize(20);
        assertThat(pingsOf(reports + "::1 :" + total.apply(3) + total.apply(2) + total.apply(4)))
                .hasSize(18);
        assertThat(pingsOf(reports + "::3 :::9 : [7], 64 bytes, 1.0 ms\n::4 : - - - - -\n"))
                .hasSize(17);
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
    void anEarlyPingThatTimesOutAfterTheLastReportIsALoss() throws IOException {
        read(header(0) + STEADY + "::2 : - 151 152\n");
        assertThat(roundTrips()).containsExactly(151_000L, null, 152_000L);
    }

    @Test
    void aReportOnSigquitRepeatsNoPingsOwnLine() throws IOException {
        String reply = "::2 : [%d], 64 bytes, 151 ms\n";
        read(reply.formatted(0) + header(0) + STEADY + reply.formatted(1) + header(1) + STEADY + "\n"
                + STEADY.replace("1/1/0", "2/2/0"));
        assertThat(rows).hasSize(2);
        assertThat(complaints).isEmpty();
    }

    @Test
    void pingsFromBeforeTheInputBeganAreNeitherLostNorSentAgain() throws IOException {
        read("::2 : [9], 64 bytes, 151 ms\n\n" + STEADY.replace("1/1/0", "10/9/10"));
        assertThat(rows).hasSize(1);
        assertThat(complaints).singleElement().asString().contains("may be missing");
    }

    @Test
    void aGarbledLineOfAReportCostsOnlyItself() throws IOException {
        read(eachSecond(6, i -> (i % 3 == 0 ? "::1 : xmt/r\n" : lost(2)) + STEADY.replace("151", "15" + i)));
        assertThat(rows).hasSize(6 + 4 * 2);
        assertThat(complaints).hasSize(2);
    }

    /** fping writes a line in pieces, between which another fping may write. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void noTornLineMakesAPingCountTwice(int reports) throws IOException {
        IntFunction<String> three = pings ->
                lost(pings) + lost(pings).replace("::1", "::3") + lost(pings).replace("::1", "::4");
        List<String> whole = (eachSecond(reports, _ -> three.apply(10)) + three.apply(10 * reports + 5))
                .repeat(2)
                .lines()
                .toList();
        for (int torn = 0; torn < whole.size(); torn++) {
            var lines = new ArrayList<>(whole);
            String line = whole.get(torn);
            // A header is one piece, and can only land in another line.
            lines.set(
                    torn, line.startsWith("[") ? "::9 :" + line : line.substring(0, 5) + "::9 : [7], 64 bytes, 1.0 ms");
            assertThat(pingsOf(String.join("\n", lines)).stream()
                            .collect(Collectors.groupingBy(ping -> ping, Collectors.counting()))
                            .values())
                    .as("line %d", torn)
                    .allMatch(pings -> pings <= 2 * (10 * reports + 5));
            assertThat(complaints).isNotEmpty();
        }
    }

    /** Up to 5.5, fping starts a new interval at SIGQUIT. From 5.6 on, its next report repeats the pings. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void anExtraReportNeverMakesAPingCountTwice(boolean startsNewInterval, boolean early) throws IOException {
        var random = new Random(35);
        for (int run = 0; run < 2000; run++) {
            int pingMillis = List.of(100, 200, 500, 1000).get(random.nextInt(4));
            int intervalMillis = 1000 * (1 + random.nextInt(5));
            int signalMillis = early
                    ? 1000 + random.nextInt(3 * intervalMillis)
                    : 3 * intervalMillis + 1 + random.nextInt(20 * intervalMillis);
            int startMillis = random.nextInt(1000);
            int spread = random.nextInt(3) * 5;
            var text = new StringBuilder();
            var interval = new IntSummaryStatistics();
            var total = new IntSummaryStatistics();
            for (int now = 1; now < 25 * intervalMillis; now++) {
                if (now % pingMillis == 50) {
                    int time = 150 + random.nextInt(1 + spread);
                    interval.accept(time);
                    total.accept(time);
                }
                boolean regular = now % intervalMillis == 0;
                if (regular || now == signalMillis) text.append(header((startMillis + now) / 1000) + line(interval));
                if (regular || (now == signalMillis && startsNewInterval)) interval = new IntSummaryStatistics();
            }
            rows.clear();
            read(text + line(total));
            assertThat(rows).as("%s", text).hasSize((int) total.getCount());
            assertThat(complaints).as("%s", text).isEmpty();
        }
    }

    private static String line(IntSummaryStatistics times) {
        String counts = "::1 : xmt/rcv/%%loss = %d/%<d/0%%".formatted(times.getCount());
        return times.getCount() == 0
                ? counts + "\n"
                : counts
                        + ", min/avg/max = %d/%d/%d\n"
                                .formatted(times.getMin(), Math.round(times.getAverage()), times.getMax());
    }

    @Test
    void pingsThatAnExtraReportLeavesInDoubtAreReportedUnlessATotalSettlesThem() throws IOException {
        String text = header(0) + lost(10) + header(1) + lost(6) + header(2) + lost(10) + header(4) + lost(10);
        read(text + lost(33));
        assertThat(rows).hasSize(33);
        assertThat(remarks).singleElement().asString().contains("SIGQUIT");
        assertThat(complaints).isEmpty();
        read(text);
        assertThat(rows).hasSize(33 + 30);
        assertThat(complaints).singleElement().asString().contains("up to 6 pings");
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
