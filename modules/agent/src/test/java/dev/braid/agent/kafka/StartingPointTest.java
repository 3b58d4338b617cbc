package dev.braid.agent.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent is in the cluster "here", whose topic has the id "id". */
class StartingPointTest {
    @TempDir
    Path spool;

    private final TopicOptions options = new TopicOptions();

    StartingPointTest() {
        options.topic = "t";
        options.group = "g";
    }

    private StartingPoint start(Map<Integer, OffsetAndMetadata> offsets) throws IOException {
        return StartingPoint.of(
                Checkpoint.of(offsets), SpooledCheckpoint.read(spool, options, "id"), "here", "id", options);
    }

    private long offsetAfter(OffsetAndMetadata committed) throws IOException {
        return start(Map.of(0, committed)).checkpoint().partitions().get(0).offset();
    }

    private static Checkpoint checkpoint(String cluster, String topicId, String reader, long offset) {
        var note = new Checkpoint.Note(offset, 1, cluster, "ams", "a", 0, 0, null);
        return new Checkpoint(topicId, reader, "READING", note, Map.of(0, new Place(offset, 0, null)), Map.of());
    }

    private static OffsetAndMetadata committed(Checkpoint checkpoint) throws IOException {
        return checkpoint.offsetOf(0, checkpoint.partitions().get(0), checkpoint.note());
    }

    @Test
    void noDrawnGroupWithOffsetsIsTakenForANewOne() throws IOException {
        var random = new Random(60);
        List<OffsetAndMetadata> kinds = List.of(
                new OffsetAndMetadata(7),
                new OffsetAndMetadata(7, "another program's"),
                new OffsetAndMetadata(7, "braid STOPPED r 0"),
                new OffsetAndMetadata(7, "braid STOPPED r 0 id 5:a"),
                new OffsetAndMetadata(7, "braid STOPPED r 0 mirrored 5:a"),
                new OffsetAndMetadata(7, "braid READING r 0 id 5:a"),
                committed(checkpoint("here", "id", "r", 7)),
                committed(checkpoint("here", "mirrored", "r", 7)),
                committed(checkpoint("there", "mirrored", "r", 7)));
        for (int draw = 0; draw < 200; draw++) {
            var offsets = new HashMap<Integer, OffsetAndMetadata>();
            for (int partition = random.nextInt(3); partition >= 0; partition--)
                offsets.put(partition, kinds.get(random.nextInt(kinds.size())));
            options.fromBeginning = random.nextBoolean();
            try {
                StartingPoint start = start(offsets);
                assertThat(start.skipsThePast()).isFalse();
                assertThat(start.checkpoint().partitions().values())
                        .hasSameSizeAs(offsets.values())
                        .allMatch(place -> place.offset() == 7);
            } catch (MalformedException refusal) {
                assertThat(offsets.toString()).containsAnyOf("mirrored", "READING r 0 id 5:a");
                assertThat(refusal).hasMessageContaining("--reset-offsets");
            }
        }
    }

    @Test
    void aTopicThatWasMadeAgainIsReadWholeAndAMirroredOneIsRefused() throws IOException {
        assertThat(start(Map.of()).skipsThePast()).isTrue();
        new SpooledCheckpoint("t", "g", checkpoint("here", "old", "r", 7)).write(spool);
        StartingPoint start = start(Map.of());
        assertThat(start.checkpoint().partitions()).isEmpty();
        assertThat(start.skipsThePast()).isFalse();
        new SpooledCheckpoint("t", "g", checkpoint("there", "old", "r", 7)).write(spool);
        assertThatThrownBy(() -> start(Map.of())).hasMessageContaining("mirrored");
        assertThatThrownBy(() -> offsetAfter(committed(checkpoint("here", "old", "r", 7))))
                .hasMessageContaining("mirrored");
    }

    @Test
    void aSpoolMakesUpForLostCommitsOnlyIfTheyWereItsOwn() throws IOException {
        new SpooledCheckpoint("t", "g", checkpoint("here", "id", "r", 9)).write(spool);
        assertThat(offsetAfter(committed(checkpoint("here", "id", "r", 7)))).isEqualTo(9);
        assertThat(offsetAfter(committed(checkpoint("here", "id", "r", 11)))).isEqualTo(11);
        assertThat(offsetAfter(committed(checkpoint("here", "id", "heir", 7)))).isEqualTo(7);
        assertThat(offsetAfter(new OffsetAndMetadata(3))).isEqualTo(3);
        assertThat(start(Map.of()).checkpoint().partitions()).containsEntry(0, new Place(9, 0, null));
    }

    private static Checkpoint inEpoch(long epoch, String reader, long offset) {
        var note = new Checkpoint.Note(offset, epoch, "here", "ams", "a", 0, 0, null);
        return new Checkpoint("id", reader, "READING", note, Map.of(0, new Place(offset, 0, null)), Map.of());
    }

    @Test
    void onlyALaterRunReplacesAnAgent() throws IOException {
        for (Checkpoint own : List.of(inEpoch(5, "r", 1), inEpoch(4, "r", 1), inEpoch(4, "earlier", 1)))
            assertThat(Checkpoint.of(Map.of(0, committed(own))).replaces(5, "r"))
                    .isFalse();
        assertThat(Checkpoint.of(Map.of(0, new OffsetAndMetadata(3))).replaces(5, "r"))
                .isFalse();
        for (Checkpoint later : List.of(inEpoch(6, "r", 1), inEpoch(6, "heir", 1), inEpoch(5, "heir", 1)))
            assertThat(Checkpoint.of(Map.of(0, committed(later))).replaces(5, "r"))
                    .isTrue();
    }

    @Test
    void theGroupSaysWhereRelease07Ended() throws IOException {
        var ofRelease07 = new OffsetAndMetadata(7, """
                braid STOPPED r 0 id {"note":{"number":3,"cluster":"here","site":"ams","source":"a","coveredUntil":9000,"parcel":null}}""");
        assertThat(start(Map.of(0, ofRelease07)).checkpoint().movedUntil()).isEqualTo(9000);
        var note = new Checkpoint.Note(4, 1, "here", "ams", "a", 20_000, 9000, null);
        var later = new Checkpoint("id", "r", "READING", note, Map.of(0, new Place(8, 0, null)), Map.of());
        assertThat(start(Map.of(0, committed(later))).checkpoint().movedUntil()).isEqualTo(9000);
    }

    @Test
    void aSpoolMakesUpForALostTakeOver() throws IOException {
        new SpooledCheckpoint("t", "g", inEpoch(5, "r", 9)).write(spool);
        assertThat(offsetAfter(committed(inEpoch(4, "earlier", 7)))).isEqualTo(9);
        assertThat(offsetAfter(committed(inEpoch(6, "heir", 7)))).isEqualTo(7);
    }

    @Test
    void aSpoolKnowsAParcelThatOffsetsWereSetBefore() throws IOException {
        Checkpoint before = inEpoch(5, "r", 7);
        var open = new Checkpoint(
                "id", "r", "READING", before.note(), before.partitions(), Map.of(0, new Place(9, 0, null)));
        new SpooledCheckpoint("t", "g", open).write(spool);
        assertThat(start(Map.of(0, new OffsetAndMetadata(7))).checkpoint()).isEqualTo(open);
        assertThat(start(Map.of(0, new OffsetAndMetadata(3))).checkpoint().ends())
                .isEmpty();
    }

    @Test
    void aSpoolMakesUpForAQuietPartitionsLostCommit() throws IOException {
        Checkpoint lost = inEpoch(5, "r", 2), newest = inEpoch(5, "r", 9);
        Map<Integer, Place> places = Map.of(0, new Place(9, 0, null), 1, new Place(4, 0, null));
        new SpooledCheckpoint("t", "g", new Checkpoint("id", "r", "READING", newest.note(), places, Map.of()))
                .write(spool);
        assertThat(start(Map.of(0, committed(newest), 1, committed(lost)))
                        .checkpoint()
                        .partitions())
                .isEqualTo(places);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"topic\":\"t\","})
    void theSpoolsOfEarlierReleasesGoOn(String topic) throws IOException {
        Files.writeString(spool.resolve("bookmark"), "1-2.batch\n{" + topic + """
                "topicId":"id","group":"g","reader":"r","partitions":{"0":{"offset":9,"rows":2,"epoch":0}}}""");
        var killed = new OffsetAndMetadata(7, topic.isEmpty() ? "braid READING r 0" : "braid READING r 0 id 5:a");
        assertThat(start(Map.of(0, killed)).checkpoint().partitions()).containsEntry(0, new Place(9, 2, 0));
        assertThat(offsetAfter(new OffsetAndMetadata(3))).isEqualTo(3);
        assertThat(offsetAfter(new OffsetAndMetadata(12, "braid STOPPED heir 0 id 5:a")))
                .isEqualTo(12);
    }
}
