package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScreenTest {
    @Test
    void manyQueriesThatAreHeldUpAlikeShareARow() {
        var queries = JsonNodeFactory.instance.arrayNode();
        for (int i = 1; i <= 50; i++)
            queries.addObject()
                    .put("name", "q" + i)
                    .put("state", "stale")
                    .put("windows_behind", i == 50 ? 9 : 4)
                    .putArray("stale_at")
                    .add("chi");
        queries.addObject().put("name", "calm").put("state", "live");

        assertThat(Screen.progressRows(queries))
                .containsExactly(
                        List.of("QUERY", "STATE", "NOTE"),
                        List.of("q1 and 48 more", "stale", "4 windows behind at chi"),
                        List.of("q50", "stale", "9 windows behind at chi"),
                        List.of("calm", "live", ""));
    }
}
