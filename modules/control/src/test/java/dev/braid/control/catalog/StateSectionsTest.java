package dev.braid.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.testing.ExpectedToFail;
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
        assertThat(keptFromAfterUpgrade(100, 130)).isEqualTo(130);
    }

    @Test
    @ExpectedToFail(because = "0.5 stored one mark for expiry and for the size limit", with = "but was: 130")
    void whatItsSizeLimitCutIsStillOwed() {
        assertThat(keptFromAfterUpgrade(0, 130)).isZero();
    }

    private static long keptFromAfterUpgrade(long keptFrom, long expiredBefore) {
        Draft draft = Draft.first(new Topology(List.of()), List.of(), new NodeId("a"), 0);
        draft.keptFromWindow = keptFrom;
        draft.expiredBeforeWindow = expiredBefore;
        var stored = new Stored(StateSections.cut(draft.toState()));
        assertThat(StateSections.join(1, stored, null).catalog().keptFromWindow())
                .isEqualTo(keptFrom);

        stored.parts.remove("kept-from");

        return StateSections.join(1, stored, null).catalog().keptFromWindow();
    }
}
