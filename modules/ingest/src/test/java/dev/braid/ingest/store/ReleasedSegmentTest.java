package dev.braid.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The releases' sample clusters ran too briefly to finish a segment. */
class ReleasedSegmentTest {
    private static final String FINISHED_BY_0_5 = """
            CAAAAFvopyfsFfaHAAHAhD0BAgMLAAAAu1S9ktm8DEABAAAAAOkH6AeEBw4AAAC54g70QjvE/wEAAAAA6QfoB4QHAN4HBgAAAOHW
            YTEsHyMnAgABwIQ9IQAAABS5nNFxr1RZBwDpB+gHhAcBfUyo16dBseoBRQAAAAAAAAAAAAADAN4HVwAAAA==""";

    @Test
    void aFinishedSegmentOfRelease05Opens() {
        var world = new World(1);
        var stores = new ArrayList<Store>();
        Machine machine = world.add("a", "a:1", platform -> stores.add(new Store(platform, "ams", () -> {})));
        machine.disk()
                .restore(Map.of(
                        "ingest/trio-ams/000000000000000043307a50f781d156.v1",
                        Base64.getMimeDecoder().decode(FINISHED_BY_0_5)));
        machine.start();
        world.runFor(Duration.ofSeconds(1));
        Store store = stores.getFirst();
        assertThat(store.segments().getFirst().finished).isTrue();
        assertThat(store.progress()).isEqualTo(new Frontiers(1001, 1000, 900));
        assertThat(store.reach())
                .isEqualTo(new Reach(0, 990, 0, Reach.Origin.UNKNOWN, 0, 0, ColdStarts.NONE, JointStarts.NONE));
        assertThat(store.read(store.find(1000, Label.key(Label.Kind.SEAL, 1000))))
                .containsExactly(1, 2, 3);
    }
}
