package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.lang.reflect.Proxy;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A real clock moves within a task, where the virtual one stands still. */
class TickingClockTest {
    private static final int QUERIES = 80;

    private long readingsBeforeTick = Long.MAX_VALUE;

    @Test
    void replicasAreReportedWheneverTheSecondEnds() {
        var rig = new Rig(1);
        rig.replicasPlatform =
                real -> new Platform(ticking(real.loop()), real.network(), real.disk(), real.metrics(), real.host());
        rig.start(0).run(5.2);
        var random = new Random(1);
        long now = rig.now();
        for (int query = 1; query < QUERIES; query++)
            rig.create("q" + query, ToyQuery.plan(0, 0), now + random.nextInt(3));
        rig.run(0.6);
        assertThat(rig.now()).isEqualTo(now);

        for (int readings = 0; readings < 20 * QUERIES; readings++) {
            readingsBeforeTick = readings;
            assertThat(rig.on("a1-1").replicas().reports()).hasSize(QUERIES);
        }
    }

    private Loop ticking(Loop loop) {
        return (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (_, method, arguments) -> method.getName().equals("wallMillis")
                        ? (Object) (loop.wallMillis() + (readingsBeforeTick-- > 0 ? 0 : 1000))
                        : method.invoke(loop, arguments));
    }
}
