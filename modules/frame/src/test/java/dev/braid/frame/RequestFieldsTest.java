package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestFieldsTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, v DOUBLE");
    private static final String SPAN = "'from':0,'until':10,";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "BIGINT|7|7",
                "BIGINT|'many'|null",
                "DECIMAL(18, 2)|1.239|1.24",
                "DOUBLE|1e999|null",
                "BOOLEAN|true|true",
                "VARCHAR|'a\\nb'|'a\\nb'",
                "INET|'2001:DB8::1'|'2001:db8::1'",
                "CIDR|'10.0.0.0/8'|'10.0.0.0/8'",
                "TIMESTAMP|'1970-01-01T00:00:01Z'|1000"
            })
    void aFieldThatIsNoColumnYetIsReadOnceItIsOne(String type, String sent, String read) {
        Batch batch = request(SPAN, "{'ts':99,'v':0,'x':1},{'ts':1,'v':0},{'ts':2,'v':0,'y':5,'x':" + sent + "}")
                .batch();
        Schema later = Schema.parse(SCHEMA.describe() + ", unused BIGINT, x " + type);
        assertThat(line(batch, later)).contains("'x':null},{'ts':2,'v':0.0,'unused':null,'x':" + read + ",'y':5}");
        assertThat(line(batch, SCHEMA)).contains("{'ts':1,'v':0.0},{'ts':2,'v':0.0,'x':" + sent + ",'y':5}");
    }

    @ParameterizedTest
    @ValueSource(strings = {SPAN, ""})
    void aRowKeepsItsOwnSource(String span) {
        ParsedBatch parsed = request(
                span,
                "{'ts':1,'source':'b'},{'ts':2,'source':''},{'ts':3},{'ts':4,'source':17},{'ts':5,'source':'me'}");
        assertThat(parsed.batch().parts())
                .map(part -> part.source() + part.rowCount())
                .containsExactly("171", "b1", "me2");
        assertThat(parsed.rejected()).singleElement().returns(1, ParsedBatch.Rejection::row);
    }

    @Test
    void theOrderOfRowsAndFieldsIsNoPartOfARequest() {
        Digest request =
                request("", "{'ts':1,'v':1,'x':1.50},{'ts':2,'v':null}").batch().request();
        assertThat(request("", "{'ts':2},{'x':1.5,'v':1,'ts':1}").batch().request())
                .isNotNull()
                .isEqualTo(request);
        assertThat(request("", "{'ts':2},{'x':'1.5','v':1,'ts':1}").batch().request())
                .isNotEqualTo(request);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "Infinity", "-Infinity"})
    void aNumberThatIsNoneCostsOnlyItsRow(String number) {
        ParsedBatch parsed = request(SPAN, "{'ts':1,'v':" + number + "},{'ts':2,'v':1,'x':" + number + "}");
        assertThat(parsed.rowCount()).isOne();
        assertThat(parsed.rejected())
                .containsExactly(new ParsedBatch.Rejection(0, "v: can't be " + number + "; send null for no value"));
    }

    @Test
    void aOneOffWithNoGoodRowIsRefused() {
        assertThatThrownBy(() -> request("", "{'v':'x'},{'v':[]}"))
                .hasMessage("every row was rejected; row 0: v: must be a number");
        assertThat(request(SPAN, "{'ts':1,'v':'x'}").batch().until()).isEqualTo(10);
    }

    @Test
    void aTimeInSecondsGetsAHint() {
        assertThat(request("'from':1799145600000,'until':1799145601000,", "{'ts':1799145600}")
                        .rejected()
                        .getFirst()
                        .error())
                .endsWith("1799145600 looks like seconds");
    }

    private static String line(Batch batch, Schema schema) {
        return new String(JsonRows.exportLine(batch, schema, List.of()), StandardCharsets.UTF_8).replace('"', '\'');
    }

    private static ParsedBatch request(String span, String rows) {
        String body = "{'source':'me'," + span + "'rows':[" + rows + "]}";
        return new BatchParser(SCHEMA)
                .request(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), null, new Digest(1, 1));
    }
}
