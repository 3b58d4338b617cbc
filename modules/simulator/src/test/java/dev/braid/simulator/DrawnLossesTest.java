package dev.braid.simulator;

import dev.braid.cluster.Location;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sites go in quick succession, some for too short a time to be left out, while stages go on from the frames and histories that they have. Odd
 * seeds have a region whose trios are read in groups. {@code -Dlosses.seeds=N -Dlosses.first=M} draws more.
 */
class DrawnLossesTest extends OutageScenario {
    private static final String MORE = """
            CREATE QUERY most WITH (leave_out_after = '2 s') AS
            SELECT region, MAX(rtt_us) AS most, COUNT(DISTINCT site) AS sites FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '6' SECOND) GROUP BY region;
            CREATE QUERY waits AS
            SELECT region, SUM(rtt_us) AS total FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '6' SECOND) GROUP BY region;
            CREATE QUERY by_prefix WITH (leave_out_after = '4 s') AS
            SELECT prefix, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '12' SECOND) GROUP BY prefix;
            """;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("losses.seeds", 2)).map(n -> n + Long.getLong("losses.first", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowIsRight(long seed) throws IOException {
        world = new World(seed);
        var random = world.forkRandom();
        int sites = seed % 2 == 0 ? 8 : 21;
        start(
                mostlyInOneRegion(sites, random),
                Files.readString(Path.of(System.getProperty("braid.root"), "examples", "lanternet.sql"))
                                .replace(" WITH (regional_feeds = 'standby')", "")
                                .replace("'30' SECOND", "'10' SECOND")
                                .replace("'60' SECOND", "'15' SECOND")
                                .replaceAll("CREATE QUERY \\w+", "$0 WITH (leave_out_after = '2 s')")
                        + MORE);
        for (int step = 0; step < 8; step++) {
            String site = "s" + random.nextInt(sites);
            Runnable undo = switch (random.nextInt(6)) {
                case 0, 1, 2 -> cut(site);
                case 3 -> world.network().cutOneWay(at(site), at(site).negate());
                case 4 -> switchOff(site);
                default -> {
                    var replicas = cluster.catalog().replicas();
                    Machine machine = cluster.machine(
                            replicas.get(random.nextInt(replicas.size())).node());
                    machine.kill();
                    yield machine::start;
                }
            };
            world.after(Duration.ofMillis(random.nextInt(500, random.nextBoolean() ? 3000 : 20_000)), undo);
            run(random.nextDouble(0.1, random.nextBoolean() ? 3 : 15));
        }
        run(20);
        awaitAllSites(200);
        checkResults();
    }

    /** The first two sites have consoles, and they and the third have a region each. */
    private static Topology mostlyInOneRegion(int sites, RandomGenerator random) {
        var bare = new Topology(IntStream.range(0, sites)
                .mapToObj(n -> new Site(
                        "s" + n,
                        "r" + Math.min(n, 3),
                        new Location(random.nextDouble(40, 50), 40 * Math.min(n, 3) + random.nextDouble(10)),
                        random.nextInt(3) == 0 || n == 2
                                ? List.of(DrawnGeography.MEASUREMENTS, "route_changes")
                                : List.of(DrawnGeography.MEASUREMENTS),
                        n < 2,
                        IntStream.rangeClosed(1, 3)
                                .mapToObj(each -> DrawnGeography.node("s" + n, each))
                                .toList(),
                        List.of()))
                .toList());
        return new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
    }
}
