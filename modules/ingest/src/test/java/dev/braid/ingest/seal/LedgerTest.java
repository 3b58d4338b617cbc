package dev.braid.ingest.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.ingest.store.Store;
import dev.braid.world.World;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private Ledger ledger;

    @Test
    void aLongerRetentionBringsNoDeletedSealBack() {
        new World(1)
                .add("a", "a:1", platform -> ledger = new Ledger(new Store(platform, "ams", () -> {}), 0))
                .start();
        ledger.keepFrom(1000);
        ledger.trimMargin(900);
        assertThat(ledger.storedFrom()).isEqualTo(900);
        ledger.trimMargin(0);
        assertThat(ledger.storedFrom()).isEqualTo(900);
    }
}
