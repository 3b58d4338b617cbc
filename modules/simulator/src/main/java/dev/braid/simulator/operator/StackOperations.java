package dev.braid.simulator.operator;

import dev.braid.catalog.Catalog;
import dev.braid.simulator.check.Layer;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.Violation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replaces the queries of a stack, at any level, and adds and drops readers at its top. */
public final class StackOperations {
    /** Begins the names of the readers that come and go. */
    static final String TOP = "top";

    private static final List<String> BOTTOM = List.of("counts", "slow_counts");
    private static final List<String> STACK = Stream.concat(
                    BOTTOM.stream(), Stream.of("layer1", "layer2", "layer3", "layer4"))
            .toList();

    private final SimulatedAdmin client;
    private int tops;

    StackOperations(SimulatedAdmin client) {
        this.client = client;
    }

    /** Two queries of a stream, and four that each read some of those before them. */
    public static String draw(RandomGenerator random) {
        return IntStream.range(0, STACK.size())
                .mapToObj(level -> text(level, random))
                .collect(Collectors.joining());
    }

    static boolean isIn(Catalog catalog) {
        return catalog.queries().stream().anyMatch(query -> query.name().equals(STACK.getLast()));
    }

    private static String text(int level, RandomGenerator random) {
        if (level >= BOTTOM.size())
            return "CREATE OR REPLACE QUERY %s AS %s;%n"
                    .formatted(
                            STACK.get(level),
                            Layer.draw(STACK.subList(Math.max(0, level - 3), level), random)
                                    .sql());
        String options = new Dice(random)
                .one(List.of(
                        "",
                        "",
                        " WITH (leave_out_after = '5 s')",
                        level == 0 ? "" : " WITH (allowed_lateness = '2 s')"));
        return "CREATE OR REPLACE QUERY %s%s AS SELECT site AS k, COUNT(*) AS v%s FROM pings WHERE rtt_us > %d GROUP BY site;%n"
                .formatted(
                        STACK.get(level),
                        options,
                        random.nextBoolean() ? "" : ", MAX(rtt_us) AS unread",
                        level * random.nextInt(50_000));
    }

    /** Begins one of them. */
    void any() {
        client.dice
                .one(List.<Runnable>of(this::replace, this::replace, this::addAndDropATop, this::askTheImpossible))
                .run();
    }

    private void replace() {
        client.request(
                "replace a layer", "POST queries?force=true", text(client.random.nextInt(STACK.size()), client.random));
    }

    private void addAndDropATop() {
        String name = TOP + tops++;
        String start = client.random.nextBoolean() ? "" : "?from=-" + client.random.nextInt(1, 8);
        client.request(
                "create a reader",
                "POST queries" + start,
                "CREATE QUERY " + name + " AS "
                        + Layer.draw(STACK, client.random).sql());
        if (client.random.nextBoolean())
            client.within(Duration.ofSeconds(12), () -> client.request("drop a reader", "DELETE queries/" + name, ""));
    }

    private void askTheImpossible() {
        String name = client.dice.one(STACK.subList(BOTTOM.size(), STACK.size()));
        client.request(
                "make a cycle",
                "POST queries",
                "CREATE QUERY circle AS SELECT k, v FROM " + name + "; CREATE OR REPLACE QUERY " + name
                        + " AS SELECT k, v FROM circle",
                answer -> {
                    throw new Violation("bad-answer", "a cycle got " + answer);
                });
    }
}
