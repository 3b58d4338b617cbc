package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFullException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AtomicFileTest {
    private static final byte[] VALUE = "braid".getBytes(StandardCharsets.UTF_8);
    /** As release 0.1.0 stored that value. */
    private static final byte[] STORED = HexFormat.of().parseHex("010500000000000000433c3f18305462bb6272616964");

    private World world;
    private Machine machine;
    private Disk disk;

    @Test
    void theStoredBytesAreThoseOfTheFirstRelease() {
        boot(1);
        assertThat(write(disk, VALUE)).isTrue();
        assertThat(machine.disk().copy().get("value")).isEqualTo(STORED);
        assertThat(new AtomicFile(disk, "value").read()).isEqualTo(VALUE);
    }

    @Test
    void aDamagedOrShortFileGivesNoValue() {
        boot(1);
        for (int position = 0; position < STORED.length; position++) {
            byte[] flipped = STORED.clone();
            flipped[position] ^= 4;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(STORED, position))) {
                machine.disk().restore(Map.of("value", damaged));
                assertThat(new AtomicFile(disk, "value").read()).isNull();
            }
        }
    }

    @Test
    void aFullDiskFailsTheWriteAndKeepsTheOldValue() {
        boot(1);
        write(disk, VALUE);
        machine.disk().capacityBytes = 500;
        assertThat(write(disk, random(600))).isFalse();
        assertThat(new AtomicFile(disk, "value").read()).isEqualTo(VALUE);
        assertThat(write(disk, random(50))).isTrue();
    }

    @Test
    void soDoesOneThatHasNoRoomForTheNewName() {
        boot(1);
        write(disk, VALUE);
        var cramped = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("rename")) throw new DiskFullException("value");
                    return method.invoke(disk, arguments);
                });
        assertThat(write(cramped, random(50))).isFalse();
        assertThat(machine.disk().copy()).containsOnlyKeys("value");
        assertThat(new AtomicFile(disk, "value").read()).isEqualTo(VALUE);
    }

    @Property(seed = "1", tries = 300)
    void itsFilesMayBeDeletedAtAnyMomentOfAWrite(@ForAll long seed) {
        boot(seed);
        var outcomes = new ArrayList<Boolean>();
        var file = new AtomicFile(disk, "replica/value");
        file.write(random(900), outcomes::add);
        file.write(random(1500), outcomes::add);
        world.runFor(Duration.ofNanos(world.forkRandom().nextLong(5_000_000)));
        disk.list("replica").forEach(disk::delete);
        world.runFor(Duration.ofMillis(20));

        assertThat(outcomes).hasSize(2);
        assertThat(file.read()).isIn(null, random(1500));
    }

    @Property(seed = "1", tries = 300)
    void aPowerLossLeavesTheOldValueOrTheNew(@ForAll long seed) {
        boot(seed);
        write(disk, random(900));
        var confirmed = new ArrayList<Boolean>();
        new AtomicFile(disk, "value").write(random(1500), confirmed::add);
        world.runFor(Duration.ofNanos(world.forkRandom().nextLong(2_500_000)));
        machine.losePower();
        machine.start();

        byte[] value = new AtomicFile(disk, "value").read();
        assertThat(value).isEqualTo(random(confirmed.isEmpty() && value.length == 900 ? 900 : 1500));
    }

    private void boot(long seed) {
        world = new World(seed);
        machine = world.add("a", "a:1", platform -> disk = platform.disk()).start();
    }

    private boolean write(Disk to, byte[] value) {
        var outcomes = new ArrayList<Boolean>();
        new AtomicFile(to, "value").write(value, outcomes::add);
        world.runFor(Duration.ofMillis(5));
        return outcomes.getFirst();
    }

    private static byte[] random(int length) {
        var bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
