package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A crash at any step leaves a batch with its position, or neither. */
class BookmarkTest {
    @TempDir
    Path spool;

    @Test
    void aBatchWhosePositionWasNotCommittedIsDropped() throws IOException {
        new Bookmark(spool).commit(spool.resolve("1.batch"), new byte[] {1}, "one");
        Files.writeString(spool.resolve("2.batch.prepared"), "2");
        Files.writeString(spool.resolve("bookmark.prepared"), "2.batch\ntwo");
        assertThat(new Bookmark(spool).spooled()).isEqualTo("one");
        assertThat(spool.toFile().list()).containsExactlyInAnyOrder("bookmark", "1.batch");
    }

    @Test
    void oneWhosePositionWasCommittedIsKept() throws IOException {
        new Bookmark(spool).commit(spool.resolve("1.batch"), new byte[] {1}, "one");
        Files.move(spool.resolve("1.batch"), spool.resolve("1.batch.prepared"));
        assertThat(new Bookmark(spool).spooled()).isEqualTo("one");
        assertThat(spool.resolve("1.batch")).hasBinaryContent(new byte[] {1});
    }

    @Test
    void aPositionIsSavedOnlyWithAllEarlierBatches() throws IOException {
        new Bookmark(spool).commit(spool.resolve("1.batch"), new byte[] {1}, "one");
        var restarted = new Bookmark(spool);
        restarted.await(List.of(spool.resolve("1.batch")));
        restarted.commit(spool.resolve("2.batch"), new byte[] {2}, "two");
        Files.delete(spool.resolve("2.batch"));
        assertThat(restarted.saved()).isEmpty();
        Files.delete(spool.resolve("1.batch"));
        assertThat(restarted.saved()).isEqualTo("two");
    }
}
