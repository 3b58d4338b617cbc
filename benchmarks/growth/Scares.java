import module java.base;

import dev.braid.catalog.Query;
import dev.braid.cluster.*;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;

/** Draws faults that are no site's loss, and counts how often the catalog takes them for one. See the README. */
public final class Scares {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL);
            CREATE QUERY slowest WITH (leave_out_after = '2 s') AS SELECT region, MAX(rtt_us) AS most FROM measurements GROUP BY region;
            """;

    private enum Scare { OCEAN_CUT, LINK_TO_PLACER_CUT, LOSSY_SITE, LOSSY_PLACERS_SITE, PLACER_STALLS, SITE_BLINKS, PLACERS_SITE_BLINKS }

    private final World world = new World(Long.getLong("seed", 1));
    private final SplittableRandom random = world.forkRandom();
    private final List<Console> consoles = new ArrayList<>();
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ClusterFile.of(ManyOutages.triosAt(Integer.getInteger("sites", 15), random), new byte[32], SQL), new RememberingPlanner(), 150);

    public static void main(String[] args) {
        new Scares().run(Integer.getInteger("rounds", 10));
    }

    private void run(int rounds) {
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        var deliveries = new Deliveries();
        for (Site site : cluster.topology.sites())
            if (site.consoles()) consoles.add(new Console(cluster, site, 0, "slowest", Windows.of(world.millis()), deliveries));
        world.runFor(Duration.ofSeconds(50));
        System.out.printf("%-20s %6s %5s %9s %10s %6s %9s%n", "fault", "trials", "held", "left out", "elections", "late", "worst ms");
        for (Scare scare : Scare.values()) {
            if (!scare.name().matches(System.getProperty("faults", ".*"))) continue;
            long[] counts = new long[5];
            for (int round = 0; round < rounds; round++) trial(scare, counts);
            System.out.printf("%-20s %6d %5d %9d %10d %6d %9d%n", scare, rounds, counts[0], counts[1], counts[2], counts[3], counts[4]);
        }
    }

    private void trial(Scare scare, long[] counts) {
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000 + random.nextInt(1000)));
        List<NodeId> placers = cluster.placers();
        strike(scare, placers.getFirst());
        boolean held = false, leftOut = false;
        long worst = 0;
        for (int step = 0; step < 400; step++) {
            world.runFor(Duration.ofMillis(20));
            held |= query().holdWindow() != Query.OPEN;
            leftOut |= !query().leftOutSites().isEmpty();
            for (Console console : consoles) worst = Math.max(worst, world.millis() - Windows.endMillis(console.nextWindow()));
        }
        world.runUntil(() -> query().leftOutSites().isEmpty() && query().holdWindow() == Query.OPEN, Duration.ofMinutes(15));
        world.runFor(Duration.ofSeconds(leftOut ? 10 : 3));
        counts[0] += held ? 1 : 0;
        counts[1] += leftOut ? 1 : 0;
        counts[2] += cluster.placers().equals(placers) ? 0 : 1;
        counts[3] += worst > 2000 ? 1 : 0;
        counts[4] = Math.max(counts[4], worst);
    }

    private void strike(Scare scare, NodeId placer) {
        Site home = cluster.topology.siteOf(placer);
        List<Site> far = cluster.topology.sites().stream().filter(site -> !site.region().equals(home.region())).toList();
        Site other = far.get(random.nextInt(far.size()));
        Duration lasting = Duration.ofSeconds(5), blink = Duration.ofMillis(random.nextInt(Integer.getInteger("shortest", 200), Integer.getInteger("longest", 1200)));
        switch (scare) {
            case OCEAN_CUT -> world.after(lasting, world.network().cut(in(home.region()), in(other.region())));
            case LINK_TO_PLACER_CUT -> world.after(lasting, world.network().cut(at(home), at(other)));
            case LOSSY_SITE -> lose(other, lasting);
            case LOSSY_PLACERS_SITE -> lose(home, lasting);
            case PLACER_STALLS -> {
                cluster.machine(placer).pause();
                world.after(blink.plusMillis(700), cluster.machine(placer)::resume);
            }
            case SITE_BLINKS -> world.after(blink, world.network().cut(at(other), at(other).negate()));
            case PLACERS_SITE_BLINKS -> world.after(blink, world.network().cut(at(home), at(home).negate()));
        }
    }

    private void lose(Site site, Duration lasting) {
        DoubleConsumer set = share -> {
            world.network().change(at(site), at(site).negate(), path -> path.loss = share);
            world.network().change(at(site).negate(), at(site), path -> path.loss = share);
        };
        set.accept(0.3);
        world.after(lasting, () -> set.accept(0));
    }

    private Query query() {
        return cluster.catalog().queries().getFirst();
    }

    private Predicate<Machine> at(Site site) {
        return machine -> cluster.siteOf(machine).name().equals(site.name());
    }

    private Predicate<Machine> in(String region) {
        return machine -> cluster.siteOf(machine).region().equals(region);
    }
}
