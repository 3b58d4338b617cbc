package dev.braid.lab.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query as Braid is given it, and the same question put to DuckDB. Lanternet's have their text in the example. */
public record CheckedQuery(String name, String braidSelect, String oracleSql) {
    public static final String MAIN = "anomalies";
    public static final List<String> LANTERNET = List.of(MAIN, "region_health", "worst_prefixes");

    /** It reads the results of {@link #MAIN}, and has its text in an example of its own. */
    public static final String SECOND_LEVEL = "open_incidents";

    /** Lanternet's by their names, and generated ones as {@code q1}, {@code q2} and so on. */
    public static CheckedQuery named(String name) {
        if (LANTERNET.contains(name) || name.equals(SECOND_LEVEL))
            return new CheckedQuery(name, "", LabFiles.resource("oracle/" + name + ".sql"));
        if (name.matches("q[1-9]\\d{0,3}")) return GeneratedQueries.number(Integer.parseInt(name.substring(1)));
        throw new UncheckedIOException(new IOException("bad scenario: the lab knows no query " + name));
    }

    /** The queries that the cluster starts with. */
    public static List<CheckedQuery> standing(Scenario scenario) {
        return Stream.concat(
                        scenario.queries().lanternet().stream(),
                        IntStream.rangeClosed(1, scenario.queries().generated()).mapToObj(i -> "q" + i))
                .map(CheckedQuery::named)
                .toList();
    }

    /** What a query of this name may be, oldest version first. */
    public static List<CheckedQuery> versionsOf(String name, Scenario scenario) {
        return scenario.queries().runTime().stream()
                .filter(query -> query.name().equals(name))
                .findFirst()
                .map(Scenario.RunTimeQuery::versions)
                .orElse(List.of(name))
                .stream()
                .map(CheckedQuery::named)
                .toList();
    }
}
