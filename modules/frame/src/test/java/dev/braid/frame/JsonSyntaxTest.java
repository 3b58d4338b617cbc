package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonSyntaxTest {
    @ParameterizedTest
    @CsvSource({
        "[NaN], NaN",
        "[-Infinity], Infinity",
        "[+1], plus sign",
        "// rows, comment",
        "[1, line: 1",
        "[1}, line: 1"
    })
    void namesTheCauseAndNoJavaOption(String text, String cause) {
        var failure = catchThrowableOfType(JsonProcessingException.class, () -> {
            try (var json = new JsonFactory().createParser(text)) {
                json.nextToken();
                json.skipChildren();
            }
        });
        assertThat(JsonSyntax.problem(failure)).contains(cause).doesNotContain("Feature", "`");
    }
}
