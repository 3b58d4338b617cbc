package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Result;
import dev.braid.wire.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A result's limits apply to each tenant alone, and its layout gives each exactly its own rows. */
class TenantResultTest {
    private static final String COLUMNS = "ts TIMESTAMP NOT NULL, customer VARCHAR, n BIGINT, note VARCHAR";
    private static final String STREAM = "CREATE STREAM s (" + COLUMNS + ")";
    private static final String QUERY = "CREATE QUERY q WITH (tenant_column = 'Customer') AS ";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Rows rows = new Rows(Schema.parse(COLUMNS));

    @Test
    void aTenantWithTooManyRowsCostsTheOthersNone() throws IOException {
        add("big", 25_000, "");
        add("small \"é\"", 3, "");
        add(null, 2, "");
        Result result = run("SELECT n, customer FROM s ORDER BY n DESC");

        assertThat(result.moreRows()).isEqualTo(15_000);
        assertThat(JSON.readTree(result.rowsJson()).findValues("n"))
                .extracting(JsonNode::asLong)
                .hasSize(10_005)
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertPart(result, "big", 10_000, 25_000);
        assertPart(result, "small \"é\"", 3, 3);
        assertPart(result, "absent", 0, 0);
    }

    @Test
    void groupsWithNoOrderAreLaidOutToo() throws IOException {
        add("a", 12_000, "");
        add("b", 5, "");
        Result result = run("SELECT DISTINCT n, customer FROM s");

        assertPart(result, "a", 10_000, 12_000);
        assertPart(result, "b", 5, 5);
    }

    @Test
    void eachTenantHasTheWholeLimitOnBytes() throws IOException {
        for (String tenant : List.of("a", "b")) add(tenant, 100, "x".repeat(60_000));
        Result result = run("SELECT n, customer, note FROM s");

        for (String tenant : List.of("a", "b")) assertPart(result, tenant, 70, 100);
    }

    @Test
    void ifAllDoNotFitInAFrameOnlyTheLargestGiveWay() throws IOException {
        for (String tenant : List.of("a", "b", "c", "d", "e")) add(tenant, 100, "x".repeat(60_000));
        add("small", 10, "x".repeat(60_000));
        Result result = run("SELECT n, customer, note FROM s");

        assertPart(result, "a", 40, 100);
        assertPart(result, "e", 40, 100);
        assertPart(result, "small", 10, 10);
    }

    @Test
    void theSameHoldsIfOnlyTheirJsonIsTooLarge() throws IOException {
        add("escapes", 60, "\u0001".repeat(60_000));
        add("small", 10, "");
        Result result = run("SELECT n, customer, note FROM s");

        assertPart(result, "escapes", 46, 60);
        assertPart(result, "small", 10, 10);
    }

    @Test
    void aSiteCutsLargeTenantsSoThatItsFrameFits() throws IOException {
        for (String tenant : List.of("a", "b", "c", "d", "e")) addDistinct(tenant, 400, 60_000, 0);
        add("small", 2, "");
        Result result = run("SELECT n, customer, note FROM s");
        assertPart(result, "a", 42, 400);
        assertPart(result, "small", 2, 2);
    }

    @Test
    void theResultIsTheSameWhicheverSitesHaveTheRows() {
        var random = new Random(1);
        for (int round = 0; round < 8; round++) {
            rows.truncate(0);
            for (int tenant = 0; tenant <= round; tenant++)
                if (random.nextInt(3) == 0) addDistinct("t" + tenant, random.nextInt(30_000), 1, random.nextInt(100));
                else addDistinct("t" + tenant, random.nextInt(200), 60_000, random.nextInt(100));
            List<Rows> shares = List.of(new Rows(rows.schema()), new Rows(rows.schema()));
            for (int row = 0; row < rows.size(); row++)
                shares.get(random.nextInt(4) / 3).addFrom(rows, row);
            String select = round % 2 == 0
                    ? "SELECT n, customer FROM s ORDER BY note"
                    : "SELECT n, customer, note FROM s ORDER BY n DESC";
            Result together = run(select), apart = run(select, shares);
            assertThat(Digest.of(apart.rowsJson())).isEqualTo(Digest.of(together.rowsJson()));
            assertThat(apart.tenants().moreRows()).isEqualTo(together.tenants().moreRows());
        }
    }

    @Test
    void theColumnMustBeSelectedText() {
        assertThatThrownBy(() -> run("SELECT n FROM s ORDER BY customer")).hasMessageContaining("no column Customer");
        assertThatThrownBy(() -> run("SELECT n AS customer FROM s")).hasMessageContaining("must be text");
    }

    private static void assertPart(Result whole, String tenant, int given, int of) throws IOException {
        Result part = Objects.requireNonNull(whole.tenants()).slice(whole.rowsJson(), tenant);
        var own = new ArrayList<JsonNode>();
        for (JsonNode row : JSON.readTree(whole.rowsJson()))
            if (tenant.equals(row.get("customer").textValue())) own.add(row);
        assertThat(own.size()).isEqualTo(given);
        assertThat(JSON.readTree(part.rowsJson()))
                .isEqualTo(JSON.createArrayNode().addAll(own));
        assertThat(part.moreRows()).isEqualTo(of - given);
    }

    private void add(@Nullable String tenant, int count, String note) {
        for (int n = 0; n < count; n++) {
            rows.longs(0).add(0);
            if (tenant == null) rows.texts(1).addNull();
            else rows.texts(1).add(tenant);
            rows.longs(2).add(n);
            rows.texts(3).add(note);
        }
    }

    /** A frame holds equal texts once. */
    private void addDistinct(String tenant, int count, int length, int first) {
        for (int n = first; n < first + count; n++) {
            rows.longs(0).add(0);
            rows.texts(1).add(tenant);
            rows.longs(2).add(n);
            rows.texts(3).add(tenant + n + "x".repeat(length));
        }
    }

    private Result run(String select) {
        return run(select, List.of(rows));
    }

    private static Result run(String select, List<Rows> ofSites) {
        var inputs = new ArrayList<ReferenceRun.Input>();
        for (Rows own : ofSites)
            inputs.add(new ReferenceRun.Input(
                    "site" + inputs.size(), "europe", "s", List.of(Batch.of("probe", 0, 1000, false, own))));
        return ReferenceRun.asInCluster(
                        Agreement.declare(STREAM, QUERY + select).plan(), List.of("europe"), 0)
                .nextDelivered(inputs);
    }
}
