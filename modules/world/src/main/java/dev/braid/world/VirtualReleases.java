package dev.braid.world;

import dev.braid.platform.Release;
import dev.braid.platform.Releases;
import dev.braid.wire.Formats;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A machine's releases. They all have the same code, and differ only in the numbers that they show. */
public final class VirtualReleases implements Releases {
    private static final long CHECK_MILLIS = 1500;

    /** What an operator has put on the machine, by version. */
    public final Map<String, Formats> staged = new HashMap<>(Map.of(Release.VERSION, Formats.OWN));

    public long prepareMillis = 3000, handOverMillis = 200;

    private final World world;
    private final Machine machine;
    private String version = Release.VERSION;
    private Formats formats = Formats.OWN;
    private Set<String> inherited = Set.of();
    private @Nullable String preparing;
    private long readyAtMillis, checkedAtMillis;
    private long ends;

    VirtualReleases(World world, Machine machine) {
        this.world = world;
        this.machine = machine;
    }

    @Override
    public String version() {
        return version;
    }

    @Override
    public Formats formats() {
        return formats;
    }

    @Override
    public Set<String> inherited() {
        return inherited;
    }

    @Override
    public void prepare(String next) {
        preparing = next;
        readyAtMillis = world.millis() + prepareMillis;
    }

    @Override
    public void checkAgain() {
        checkedAtMillis = world.millis() + CHECK_MILLIS;
    }

    @Override
    public @Nullable Standby standby() {
        if (preparing == null) return null;
        if (!(staged.get(preparing) instanceof Formats found)) return Standby.refused(preparing, "it is not staged");
        if (world.millis() < readyAtMillis) return Standby.preparing(preparing);
        return new Standby(
                preparing, world.millis() < checkedAtMillis ? Stage.PREPARING : Stage.READY, found, List.of());
    }

    @Override
    public void dismiss() {
        preparing = null;
    }

    /** With no standby, the same release goes on. */
    @Override
    public void handOver(Set<String> merged) {
        String next = Objects.requireNonNullElse(preparing, version);
        machine.kill();
        long end = ends;
        world.after(Duration.ofMillis(handOverMillis), () -> {
            if (ends != end || machine.isUp()) return;
            version = next;
            formats = Objects.requireNonNull(staged.get(next));
            inherited = merged;
            machine.start();
        });
    }

    /** The standby ends with the node. */
    void killed() {
        ends++;
        preparing = null;
        inherited = Set.of();
    }
}
