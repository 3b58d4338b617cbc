package dev.braid.simulator.operator;

import dev.braid.cluster.Site;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Suspends, resumes and releases sites, both sound ones and those that need it. */
final class SiteOperations {
    private static final Logger LOG = LoggerFactory.getLogger(SiteOperations.class);
    private static final Duration LONGEST_SUSPENSION = Duration.ofSeconds(12);

    /** An order that is answered this soon reached the first member that it was sent to, so none is still on its way. */
    private static final Duration PROMPT_RELEASE = Duration.ofSeconds(3);

    private final SimulatedAdmin client;
    private final SimulatedCluster cluster;
    private final List<SimulatedSource> sources;

    SiteOperations(SimulatedAdmin client, List<SimulatedSource> sources) {
        this.client = client;
        this.sources = sources;
        cluster = client.cluster;
    }

    List<Runnable> all() {
        return List.of(
                () -> suspend(anySite()),
                this::isolateAndSuspend,
                this::changeTwiceInAStall,
                this::isolateBesideImpatientQueries,
                this::loseProbesAndRelease);
    }

    private Site anySite() {
        return client.dice.one(cluster.topology.sites());
    }

    private void suspend(Site site) {
        client.request("suspend site", "POST sites/" + site.name() + "/suspend", "");
        client.within(
                LONGEST_SUSPENSION, () -> client.request("resume site", "POST sites/" + site.name() + "/resume", ""));
    }

    private void isolateAndSuspend() {
        Site site = anySite();
        Predicate<Machine> inside = machine -> cluster.siteOf(machine).name().equals(site.name());
        LOG.info("isolate {}, to suspend it", site.name());
        Runnable heal = cluster.world.network().cut(inside, inside.negate());
        client.within(Duration.ofSeconds(4), () -> {
            suspend(site);
            client.within(Duration.ofSeconds(8), () -> {
                LOG.info("undo isolate {}", site.name());
                heal.run();
            });
        });
    }

    /** Two replacements wait behind a version that the site holds up, and then the site is suspended. */
    private void changeTwiceInAStall() {
        List<Site> sites = cluster.topology.sites().stream()
                .filter(site -> !site.consoles())
                .toList();
        Site site = sites.isEmpty() ? anySite() : client.dice.one(sites);
        Predicate<Machine> inside = machine -> cluster.siteOf(machine).name().equals(site.name());
        Runnable replace = () -> client.request("replace query in a stall", "POST queries", """
                CREATE OR REPLACE QUERY restless AS SELECT site, COUNT(*) AS n%d
                FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '4' SECOND) WHERE site <> '%s' GROUP BY site""".formatted(
                        client.random.nextInt(1000), client.random.nextBoolean() ? site.name() : "none"));
        replace.run();
        cluster.world.after(Duration.ofSeconds(4), () -> {
            LOG.info("isolate {}, to replace a query and suspend the site", site.name());
            Runnable heal = cluster.world.network().cut(inside, inside.negate());
            client.within(Duration.ofSeconds(3), replace);
            client.within(Duration.ofSeconds(8), replace);
            cluster.world.after(Duration.ofSeconds(8), () -> suspend(site));
            cluster.world.after(Duration.ofMillis(client.random.nextLong(9000, 16_000)), () -> {
                LOG.info("undo isolate {}", site.name());
                heal.run();
            });
        });
    }

    /** One query leaves the site out by itself, and another never reads it and is replaced during the cut. */
    private void isolateBesideImpatientQueries() {
        Site site = anySite();
        String others = "CREATE OR REPLACE QUERY others AS SELECT region, %s AS n FROM pings WHERE site <> '"
                + site.name() + "' GROUP BY region";
        String impatient = """
                CREATE OR REPLACE QUERY impatient WITH (leave_out_after = '5 s') AS
                SELECT site, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY site;
                """;
        client.request("create impatient queries", "POST queries", impatient + others.formatted("COUNT(*)"), _ -> {
            Predicate<Machine> inside =
                    machine -> cluster.siteOf(machine).name().equals(site.name());
            LOG.info("isolate {}, to be left out", site.name());
            Runnable heal = client.random.nextInt(4) == 0
                    ? cluster.world.network().cutOneWay(inside, inside.negate())
                    : cluster.world.network().cut(inside, inside.negate());
            client.within(
                    LONGEST_SUSPENSION,
                    () -> client.request("replace query", "POST queries", others.formatted("MAX(rtt_us)")));
            cluster.world.after(Duration.ofMillis(client.random.nextLong(5000, 16_000)), () -> {
                LOG.info("undo isolate {}", site.name());
                heal.run();
            });
        });
    }

    /** With most of its probes gone, a site would wait for minutes. Any source that is behind just then is let go too. */
    private void loseProbesAndRelease() {
        Site site = anySite();
        List<SimulatedSource> here = sourcesOf(site);
        Duration silence = Duration.ofMillis(client.random.nextLong(2000, 8000));
        LOG.info("most sources of {} fall silent for {}", site.name(), silence);
        client.dice.some(here, here.size() - 1).forEach(source -> source.fallSilent(silence));
        client.within(silence, () -> release(site));
    }

    private List<SimulatedSource> sourcesOf(Site site) {
        return sources.stream()
                .filter(source -> source.site.name().equals(site.name()))
                .toList();
    }

    private void release(Site site) {
        long askedNanos = cluster.world.nanos();
        List<Runnable> pardons = new ArrayList<>(
                sourcesOf(site).stream().map(SimulatedSource::pardon).toList());
        Runnable endPardons = () -> {
            pardons.forEach(Runnable::run);
            pardons.clear();
        };
        cluster.world.after(Duration.ofSeconds(20), endPardons);
        client.request("release site", "POST sites/" + site.name() + "/release", "", answer -> {
            if (!answer.toString().contains(" 0 sources")) cluster.census.add("effect", "sources released");
            if (cluster.world.nanos() - askedNanos < PROMPT_RELEASE.toNanos()) endPardons.run();
        });
    }
}
