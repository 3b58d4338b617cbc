package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws scripts that create, replace, swap and drop, with starts in the past, lateness, a suspension and deaths of the placer. No node may end,
 * a script must take effect whole or not at all, and a table with a reader before and after must keep its rows. Set {@code scripts.firstSeed}
 * and {@code scripts.seeds} for more.
 */
class DrawnScriptsTest extends ScriptScenario {
    private static final String VIEWS = """
            CREATE VIEW lost AS SELECT ts, target FROM measurements WHERE rtt_us IS NULL;
            CREATE VIEW best AS SELECT ts, target, rtt_us FROM measurements QUALIFY ROW_NUMBER() OVER (PARTITION BY target ORDER BY ts DESC, rtt_us) = 1;
            CREATE VIEW sliding AS SELECT THIS_SECOND() AS ts, target, COUNT(*) AS n
            FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '12' SECOND) GROUP BY target;
            """;
    private static final List<String> NAMES = List.of("a", "b", "c", "d");
    private static final List<String> LATESTS = Stream.of("seen", "lost", "counted", "best", "sliding")
            .map(ScriptScenario::latest)
            .toList();
    private static final String DROP = "DROP TABLE owners;";

    private record Text(String from, int lateness) {
        String sql(String name) {
            return counting(name + " WITH (allowed_lateness = '" + lateness + " s')", from);
        }
    }

    /** What the statements so far would leave. */
    private static final class Model {
        final SortedMap<String, Text> queries = new TreeMap<>();
        boolean hasOwners;
        boolean isValid = true;
    }

    private Random random;
    private Model model = new Model();
    private final StringBuilder story = new StringBuilder();

    static LongStream seeds() {
        long first = Long.getLong("scripts.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("scripts.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void scriptsTakeEffectWholeAndKeepTheirTables(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        story.append("seed ").append(seed);
        startScript(VIEWS + counting("q", "measurements"), PLANNER);
        boolean suspended = false;
        for (int step = 0; step < 12; step++) {
            if (random.nextInt(3) == 0) fill(1);
            switch (random.nextInt(10)) {
                case 0 -> {
                    suspended = !suspended;
                    request("POST sites/s2/" + (suspended ? "suspend" : "resume"), "");
                }
                case 1 -> {
                    String name = pick(NAMES);
                    if (request("DELETE queries/" + name, "") == 200) model.queries.remove(name);
                }
                default -> sendAScript();
            }
        }
        world.runFor(Duration.ofSeconds(70));
        long window = now();
        var counts = new HashMap<String, Long>();
        model.queries.forEach((name, text) -> {
            long count = countOf(name, window);
            assertThat(count).as("%s after %s", name, story).isEqualTo(counts.computeIfAbsent(text.from(), _ -> count));
        });
    }

    private void sendAScript() {
        var next = new Model();
        next.queries.putAll(model.queries);
        next.hasOwners = model.hasOwners;
        String script = draw(next);
        Map<String, Long> before = random.nextBoolean() ? fewestKeys() : Map.of();
        boolean placerRestarts = random.nextInt(6) == 0;
        if (placerRestarts) restartThePlacerSoon();

        int status = request(random.nextInt(4) == 0 ? "POST sql?from=-" + random.nextInt(30) : "POST sql", script);

        if (placerRestarts) world.runFor(Duration.ofSeconds(20));
        if (status != 503 || !placerRestarts)
            assertThat(status).as("%s", story).isIn(next.isValid ? 200 : 400, 409, 422);
        if (status == 200 || (status == 503 && next.isValid && holds(next))) model = next;
        assertThat(holds(model)).as("%s", story).isTrue();
        if (!before.isEmpty())
            fewestKeys()
                    .forEach((table, keys) -> assertThat(keys)
                            .as("%s after %s", table, story)
                            .isGreaterThanOrEqualTo(before.getOrDefault(table, 0L)));
    }

    private String draw(Model next) {
        var script = new StringBuilder();
        var names = new ArrayList<>(NAMES);
        Collections.shuffle(names, random);
        List<Text> running = List.copyOf(model.queries.values());
        for (String name : names.subList(0, random.nextInt(1, 4))) {
            while (random.nextInt(4) == 0) {
                next.isValid &= next.queries.values().stream()
                        .noneMatch(text -> text.from().equals("owners"));
                script.append(next.hasOwners ? DROP : OWNERS);
                next.hasOwners = !next.hasOwners;
            }
            String from = switch (random.nextInt(6)) {
                case 0 -> "measurements";
                case 1 -> next.hasOwners || random.nextInt(4) == 0 ? "owners" : "measurements";
                case 2, 3 -> running.isEmpty() ? pick(LATESTS) : pick(running).from();
                default -> pick(LATESTS);
            };
            next.isValid &= next.hasOwners || !from.equals("owners");
            next.queries.put(name, new Text(from, pick(List.of(0, 0, 0, 4, 25))));
            script.append(next.queries.get(name).sql(name));
        }
        return script.toString();
    }

    private boolean holds(Model expected) {
        var texts = new TreeMap<String, String>();
        expected.queries.forEach((name, text) -> texts.put(name, text.sql(name)));
        Map<String, String> open = cluster.catalog().queries().stream()
                .filter(version -> version.isOpen() && NAMES.contains(version.name()))
                .collect(Collectors.toMap(Query::name, version -> version.sql() + ";"));
        return open.equals(texts) && expected.hasOwners == (cluster.catalog().findTable("owners") != null);
    }

    /** For each LATEST, among its readers. No key ever leaves one, and none is on its way. */
    private Map<String, Long> fewestKeys() {
        long window = now();
        var fewest = new TreeMap<String, Long>();
        model.queries.forEach((name, text) -> {
            if (LATESTS.contains(text.from()))
                fewest.merge(
                        text.from(), countOf(name, Math.max(window, newest(name).firstWindow()) + 1), Math::min);
        });
        return fewest;
    }

    private void restartThePlacerSoon() {
        for (NodeId placer : cluster.placers()) {
            if (placer.equals(operatorsNode)) continue;
            story.append("\nthe placer restarts");
            world.after(Duration.ofMillis(random.nextInt(600)), () -> {
                cluster.machine(placer).losePower();
                cluster.machine(placer).start();
            });
        }
    }

    private int request(String line, String body) {
        story.append("\n%d: %s %s".formatted(now(), line, body));
        Api.Response response = Requests.send(cluster, operatorsNode, line, body);
        story.append(" -> %d %s"
                .formatted(
                        response.status(), Requests.json(response).path("error").asText()));
        return response.status();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
