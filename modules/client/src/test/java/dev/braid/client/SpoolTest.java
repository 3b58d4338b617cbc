package dev.braid.client;

import static dev.braid.client.MockSite.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SpoolTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @TempDir
    Path directory;

    private static List<Batch> cut(long from, long until, long value, String... sources) {
        var open = new OpenBatches("probe", SCHEMA);
        open.startAt(from);
        for (String source : sources) open.add(from, List.of("192.0.2.7", value), source, null, null);
        return open.cut(until, false);
    }

    private StreamWriter writer(MockSite site, long clockOffsetMillis) throws IOException {
        return new StreamWriter(
                new BatchSender(Nodes.of("t", "http://" + site.address()), "ams", "m", SCHEMA),
                "probe",
                SCHEMA,
                new Spool(directory, SCHEMA),
                (_, _) -> {},
                () -> Instant.now().plusMillis(clockOffsetMillis));
    }

    @Test
    void noFileWithAChangedBitOrAMissingEndIsRead() throws IOException {
        try (var spool = new Spool(directory, SCHEMA)) {
            spool.add(cut(1000, 1250, 7, "probe"));
            spool.add(cut(1250, 1500, 7, "probe", "other"));
            spool.addCarried(cut(0, 250, 7, "other"), 1500);
        }
        assertThat(Spool.unsentIn(directory)).hasSize(3);
        for (Path file : Spool.unsentIn(directory)) {
            byte[] whole = Files.readAllBytes(file);
            assertThat(SpoolFile.read(file)).isNotEmpty();
            for (int bit = 0; bit < 8 * whole.length; bit++) {
                byte[] damaged = whole.clone();
                damaged[bit / 8] ^= (byte) (1 << bit % 8);
                assertDamaged(Files.write(file, damaged));
            }
            for (int length = 0; length < whole.length; length++)
                assertDamaged(Files.write(file, Arrays.copyOf(whole, length)));
        }
    }

    private static void assertDamaged(Path file) {
        assertThatThrownBy(() -> SpoolFile.read(file)).isInstanceOf(MalformedException.class);
    }

    @Test
    void noRunReplacesAFileOfAnother() throws IOException {
        for (long value : new long[] {1, 2, 2})
            try (var spool = new Spool(directory, SCHEMA)) {
                spool.add(cut(1000, 1250, value, "probe"));
            }
        assertThat(Spool.unsentIn(directory)).hasSize(3);
    }

    @Test
    void filesWithoutAChecksumAreSent() throws IOException {
        long from = System.currentTimeMillis() - 60_000;
        String span = "%016d-%016d";
        Files.write(
                directory.resolve(span.formatted(from, from + 1) + ".batch"),
                cut(from, from + 1, 1, "probe").getFirst().bytes());
        Files.write(directory.resolve(span.formatted(from + 1, from + 2) + ".relay"), joined(from + 1, 2));
        Files.write(directory.resolve(span.formatted(from + 2, from + 3) + ".batches"), joined(from + 2, 3));
        String late = span.formatted(from, from) + ".%016d.%s.late".formatted(from - 9000, LateRows.newCarrier());
        Files.write(directory.resolve(late), joined(from - 9000, 4));
        try (var site = new MockSite()) {
            writer(site, 0).close();
            assertThat(site.rows()).containsExactlyInAnyOrder("probe 1", "other 2", "other 3", "other 4");
        }
    }

    private static byte[] joined(long from, long value) {
        var bytes = ByteBuffer.allocate(1000);
        for (Batch part : cut(from, from + 1, value, "other"))
            bytes.putInt(part.bytes().length).put(part.bytes());
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunWhoseClockIsFarBehindCoversNoTimeAgain(boolean isSiteDown) throws Exception {
        long end = System.currentTimeMillis();
        try (var spool = new Spool(directory, SCHEMA)) {
            for (int minute = 20; minute > 0; minute--)
                spool.add(cut(end - minute * 60_000L, end - (minute - 1) * 60_000L, 1, "probe"));
        }
        try (var site = new MockSite()) {
            site.refusesRivals = true;
            site.saves = _ -> !isSiteDown;
            try (var writer = writer(site, -HOUR_MILLIS / 4)) {
                writer.add("192.0.2.7", 2);
                site.saves = _ -> true;
            }
            assertThat(site.rows()).hasSize(21);
            assertThat(site.stamps().get(2L)).isGreaterThanOrEqualTo(end);
        }
    }

    /** With a pause after each refusal, these took longer than a writer waits when it closes. */
    @Test
    void aWriterThatMayGoOnGetsPastBatchesThatHaveExpiredOrAreDamaged() throws Exception {
        long kept = System.currentTimeMillis() - HOUR_MILLIS;
        try (var spool = new Spool(directory, SCHEMA)) {
            for (long from = kept - 1500; from <= kept; from++) spool.add(cut(from, from + 1, 1, "probe"));
        }
        Files.write(Spool.unsentIn(directory).getFirst(), new byte[] {1});
        var named = new CopyOnWriteArrayList<String>();
        try (var site = new MockSite()) {
            site.saves = batch -> batch.from() >= kept;
            site.refusalStatus = 422;
            site.error = "it is older than what the site keeps";
            try (var writer = site.writer(directory, goingOn(named))) {
                writer.add("192.0.2.7", 2);
            }
            assertThat(site.rows()).containsExactlyInAnyOrder("probe 1", "probe 2");
            assertThat(named).hasSize(1500).allMatch(message -> message.endsWith(".refused"));

            site.saves = _ -> false;
            StreamWriter withASlowClock = site.writer(directory, goingOn(named));
            withASlowClock.add("192.0.2.7", 3);
            assertThatThrownBy(withASlowClock::close).hasMessageContaining("older than");
        }
    }

    private static StreamWriter.Listener goingOn(List<String> named) {
        return new StreamWriter.Listener() {
            @Override
            public void saved(Batch batch, Receipt receipt) {}

            @Override
            public boolean goesOnAfter(IOException loss) {
                return named.add(loss.getMessage());
            }
        };
    }

    @Test
    void aRunAfterOneWhoseClockWasFarAheadGoesByItsOwn() throws Exception {
        try (var site = new MockSite()) {
            long wrong = System.currentTimeMillis() + HOUR_MILLIS;
            site.saves = batch -> batch.until() < wrong - 60_000;
            site.refusalStatus = 422;
            site.error = "it ends ahead of the site's clock";
            // On a busy machine, the answer may come too late.
            for (int run = 0; site.saved.isEmpty(); run++) {
                assertThat(run).isLessThan(5);
                try (var spool = new Spool(directory, SCHEMA)) {
                    spool.noteCovered(wrong, true);
                }
                try (var writer = writer(site, 0)) {
                    writer.add("192.0.2.7", 2);
                } catch (IOException refused) {
                    assertThat(refused).hasMessageContaining("ahead");
                }
            }
            assertThat(site.rows()).containsExactly("probe 2");
        }
    }
}
