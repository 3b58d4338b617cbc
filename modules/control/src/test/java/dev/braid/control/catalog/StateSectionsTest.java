package dev.braid.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StateSectionsTest {
    private record Stored(Map<String, Object> parts) implements Sections {
        @Override
        public <T> T read(String name, Function<byte[], T> decode) {
            return decode.apply(Smile.write(parts.get(name)));
        }

        @Override
        public boolean has(String name) {
            return parts.containsKey(name);
        }
    }

    @Test
    void aCatalogOfRelease05StillSaysWhatMayHaveExpired() {
        Draft draft = Draft.first(new Topology(List.of()), List.of(), new NodeId("a"), 0);
        draft.keptFromWindow = 100;
        draft.expiredBeforeWindow = 130;
        var stored = new Stored(StateSections.cut(draft.toState()));
        assertThat(StateSections.join(1, stored, null).catalog().keptFromWindow())
                .isEqualTo(100);

        stored.parts.remove("kept-from");

        assertThat(StateSections.join(1, stored, null).catalog().keptFromWindow())
                .isEqualTo(130);
    }
}
