package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes race with faults that aim at the members. The rig checks throughout that no version or window has two meanings. */
class ChaosTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void confirmedChangesSurvive(long seed) {
        var rig = Rig.formed(seed, Maps.topology(seed % 2 == 0 ? 5 : 3, 3, 3));
        rig.loss = 0.05;
        rig.jitterMillis = seed % 3 == 0 ? 400 : 30;
        var confirmed = new ArrayList<String>();
        var backups = new HashMap<Machine, SortedMap<String, byte[]>>();
        for (int round = 0; round < 40; round++) {
            for (int i = 0; i < 4; i++) {
                String token = round + "." + i;
                rig.world.after(Duration.ofMillis(rig.random.nextInt(6000)), () -> change(rig, token, confirmed));
            }
            rig.run(rig.random.nextDouble(3));
            List<NodeId> members = rig.catalog().members();
            Machine victim = rig.machine(members.get(rig.random.nextInt(members.size())));
            Machine other = rig.machine(members.get(rig.random.nextInt(members.size())));
            Runnable heal = strike(rig, victim, other, backups);
            rig.run(rig.random.nextDouble(rig.random.nextInt(8) == 0 ? 50 : 8));
            heal.run();
            // One disk is lost at a time: the next fault waits until the last victim can have merged.
            rig.run(10);
        }
        rig.loss = 0;
        rig.jitterMillis = 1;
        rig.run(60);
        rig.ok("POST", "revocations", "{\"token\": \"last\"}");
        rig.await("everyone to hear", 10, () -> rig.everyoneHas(rig.catalog().version()));
        assertThat(confirmed).hasSizeGreaterThan(30);
        assertThat(rig.catalog().revokedTokens()).containsAll(confirmed);
        assertThat(rig.query("health").id()).isGreaterThan(3);
        assertThat(rig.get("status").path("problems")).isEmpty();
    }

    private static void change(Rig rig, String token, List<String> confirmed) {
        List<Peer> live = rig.live();
        if (live.isEmpty()) return;
        Peer peer = live.get(rig.random.nextInt(live.size()));
        boolean revoke = rig.random.nextInt(4) > 0;
        String body = revoke
                ? "{\"token\": \"" + token + "\"}"
                : (rig.random.nextBoolean() ? "light" : "global") + ":health!";
        var request = new Api.Request(
                "POST", List.of(revoke ? "revocations" : "queries"), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        rig.machine(peer.id)
                .run(() -> peer.api.handle(request, response -> {
                    if (revoke && response.status() == 200) confirmed.add(token);
                }));
    }

    private static Runnable strike(
            Rig rig, Machine victim, Machine other, Map<Machine, SortedMap<String, byte[]>> backups) {
        backups.putIfAbsent(other, other.disk().copy());
        switch (rig.random.nextInt(6)) {
            case 0 -> {
                victim.pause();
                return victim::resume;
            }
            case 1 -> {
                return rig.world
                        .network()
                        .cutOneWay(victim::equals, machine -> !machine.equals(other) && !machine.equals(victim));
            }
            case 2 -> {
                return rig.isolate(victim.name().split("-")[0]);
            }
            case 3 -> {
                victim.losePower();
                other.losePower();
            }
            case 4 -> {
                victim.kill();
                victim.disk().restore(backups.getOrDefault(victim, new TreeMap<>()));
            }
            default -> {
                victim.kill();
                victim.disk().wipe();
                victim.start();
            }
        }
        return () -> {
            victim.start();
            other.start();
        };
    }
}
