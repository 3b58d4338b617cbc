package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class QuorumReadTest {
    private final Rig rig = Rig.formed(1, Maps.topology(4, 3, 2));

    @Test
    void aNodeConfirmsItsCatalogOnlyOnceItHasEveryChange() {
        for (Peer peer : rig.live()) {
            if (peer.id.equals(rig.placer())) continue;
            Runnable heal = rig.isolate(peer.id.name());
            Rig.Answer revoked = rig.requestAt(rig.placer(), "POST", "revocations", "{\"token\": \"" + peer.id + "\"}");
            assertThat(revoked.status()).as("%s", revoked).isEqualTo(200);
            assertThat(confirmedAt(peer)).isEqualTo("unconfirmed");
            heal.run();
            assertThat(confirmedAt(peer)).contains(peer.id.name());
            rig.run(10);
        }
    }

    private String confirmedAt(Peer peer) {
        var replies = new ArrayList<String>();
        rig.machine(peer.id)
                .run(() -> peer.control.confirmCatalog(confirmed -> replies.add(
                        confirmed ? peer.control.catalog().revokedTokens().toString() : "unconfirmed")));
        rig.run(5);
        assertThat(replies).hasSize(1);
        return replies.getFirst();
    }
}
