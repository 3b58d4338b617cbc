package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.tables.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator gives up on undoing a revocation. Whatever has become of that request, the token must stay revoked. */
class AbandonedChangeTest {
    private static final Api.Request UNDO =
            new Api.Request("DELETE", List.of("revocations", "probes"), Map.of(), new byte[0]);

    private final Rig rig = Rig.formed(1, Maps.topology(5, 3, 1));
    private final NodeId gateway = new NodeId("oceania1-1");

    @BeforeEach
    void revoke() {
        rig.ok("POST", "revocations", "{\"token\": \"probes\"}");
        rig.run(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWaitsInTheSocketOfANodeThatStandsStill(boolean atThePlacer) {
        NodeId node = atThePlacer ? rig.placer() : gateway;
        rig.machine(node).pause();
        ask(node);
        rig.run(60);
        rig.machine(node).resume();
        assertStillRevoked();
    }

    @Test
    void itsForwarderStandsStillBetweenTwoTries() {
        Runnable heal = rig.isolate(gateway.name());
        ask(gateway);
        rig.run(0.5);
        rig.machine(gateway).pause();
        heal.run();
        rig.run(60);
        rig.machine(gateway).resume();
        assertStillRevoked();
    }

    @Test
    void itIsHeldUpOnItsWayToThePlacer() {
        rig.jitterMillis = 0.001;
        rig.oneWayMillis = (_, _) -> 60_000;
        rig.machine(gateway).run(() -> {
            rig.peers.get(gateway.name()).api.handle(UNDO, _ -> {});
            rig.oneWayMillis = Maps::oneWayMillis;
        });
        rig.run(0.001);
        rig.machine(gateway).pause();
        rig.run(40);
        rig.ok("DELETE", "revocations/probes", "");
        rig.ok("POST", "revocations", "{\"token\": \"probes\"}");
        assertStillRevoked();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 2, 10})
    void aRevokedTokenUndoesNothingThroughANodeThatHasYetToHear(double cutSeconds) {
        Runnable heal = rig.isolate(gateway.name());
        rig.ok("POST", "revocations", "{\"token\": \"leaked\"}");
        Api api = rig.peers.get(gateway.name()).api;
        var request = new Api.Request(
                UNDO.method(),
                UNDO.path(),
                Map.of(),
                UNDO.body(),
                Caller.NODE,
                () -> !rig.peers
                        .get(gateway.name())
                        .control
                        .catalog()
                        .revokedTokens()
                        .contains("leaked"));
        var statuses = new ArrayList<Integer>();
        rig.machine(gateway).run(() -> api.handle(request, response -> statuses.add(response.status())));
        rig.run(cutSeconds);
        heal.run();
        rig.run(40);
        assertThat(rig.catalog().revokedTokens()).containsExactly("leaked", "probes");
        assertThat(statuses).containsExactly(401);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAShortPauseOfThePlacerItRunsOnlyIfItsCallerStillWaits(boolean hangsUp) {
        var left = new AtomicBoolean();
        var request = new Api.Request(
                UNDO.method(), UNDO.path(), Map.of(), UNDO.body(), Caller.NODE, () -> true, Api.Turn.ALONE, left::get);
        NodeId placer = rig.placer();
        rig.machine(placer).pause();
        rig.machine(gateway).run(() -> rig.peers.get(gateway.name()).api.handle(request, _ -> {}));
        rig.run(0.3);
        left.set(hangsUp);
        rig.run(0.6);
        rig.machine(placer).resume();
        rig.run(3);

        assertThat(rig.catalog().revokedTokens().contains("probes")).isEqualTo(hangsUp);
    }

    private void ask(NodeId node) {
        rig.machine(node).run(() -> rig.peers.get(node.name()).api.handle(UNDO, _ -> {}));
    }

    private void assertStillRevoked() {
        rig.run(40);
        assertThat(rig.catalog().revokedTokens()).containsExactly("probes");
    }
}
