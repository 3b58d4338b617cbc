package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RecentTextsTest {
    /** Texts of these letters differ by a trailing zero or a last byte, at every length up to past the two words. */
    private static final String[] LETTERS = {"a", "a", "a", "a", "a", "a", "\0", "é"};

    @Test
    void textsThatAreNearlyAlikeAreDecodedAsTheyWereSent() {
        var random = new SplittableRandom(1);
        Schema schema = Schema.parse("ts TIMESTAMP NOT NULL, word VARCHAR");
        var sent = new Rows(schema);
        for (int row = 0; row < 20_000; row++) {
            sent.longs(0).add(0);
            sent.texts(1)
                    .add(random.ints(random.nextInt(18), 0, LETTERS.length)
                            .mapToObj(i -> LETTERS[i])
                            .collect(Collectors.joining()));
        }
        var read = new Rows(schema);
        Batch.of("probe", 0, 1000, false, sent).appendTo(read);
        assertThat(Arrays.copyOf(read.texts(1).values(), read.size()))
                .isEqualTo(Arrays.copyOf(sent.texts(1).values(), sent.size()));
    }
}
