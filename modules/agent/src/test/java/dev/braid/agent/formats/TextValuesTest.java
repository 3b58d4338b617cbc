package dev.braid.agent.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.MalformedException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class TextValuesTest {
    private static final Pattern PLAIN =
            Pattern.compile("[+-]?(\\d{1,30}(\\.\\d{0,30})?|\\.\\d{1,30})([eE][+-]?\\d{1,3})?");
    private static final List<String> PIECES = List.of("+", "-", ".", "e", "E", ",", "٣", "0", "123", "9".repeat(30));

    @Test
    void plainNumbersAreThoseOfTheGrammar() {
        checkAllAfter("", 4);
        checkAllAfter("-1.", 3);
    }

    private static void checkAllAfter(String text, int morePieces) {
        assertThat(isRead(text)).as(text).isEqualTo(PLAIN.matcher(text).matches());
        if (morePieces > 0) for (String piece : PIECES) checkAllAfter(text + piece, morePieces - 1);
    }

    private static boolean isRead(String text) {
        try {
            TextValues.plainNumber(text);
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }
}
