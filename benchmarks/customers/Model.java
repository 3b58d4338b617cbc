package dev.braid.lab.check;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.lab.check.Book.Rule;
import dev.braid.lab.data.MadeRows;
import java.util.*;
import java.util.stream.Stream;

/** What customer_alerts must give, worked out rule by rule with none of the engine. For runs of under 10 minutes. */
final class Model {
    private record Route(long millis, Long origin) {}

    private record Key(String customer, String name, String kind, Net prefix) {}

    private record Sighting(long window, Long seen) {}

    private record Trouble(int places, Long seen) {}

    private static final class Sums {
        long sent, answered, rttMicros;

        void add(Sums other) {
            sent += other.sent;
            answered += other.answered;
            rttMicros += other.rttMicros;
        }
    }

    final Map<String, Integer> openedByKind = new TreeMap<>();
    int closed;
    int mostOpen;

    private final Book book;
    private final Input input;
    private final Map<List<String>, Rule> rules = new HashMap<>();
    private final TreeMap<Net, Route> routes = new TreeMap<>();
    private final Map<Net, Map<String, Sums>> usual = new HashMap<>();
    private final Map<Long, Map<Net, Map<String, Sums>>> readings = new HashMap<>();
    private final Map<Key, Deque<Sighting>> badSeconds = new HashMap<>();
    private final Map<Key, Sighting> open = new TreeMap<>(
            Comparator.comparing(Key::customer).thenComparing(Key::name).thenComparing(Key::kind).thenComparing(Key::prefix));

    Model(Book book, Input input) {
        this.book = book;
        this.input = input;
    }

    void put(Rule rule) {
        rules.put(List.of(rule.customer(), rule.name()), rule);
    }

    /** Each customer's rows, as JSON. */
    SortedMap<String, List<String>> next(long window) {
        Map<Net, Map<String, Sums>> paths = measure(window);
        readings.put(window, paths);
        if ((window - 10) % 15 == 14)
            for (long read = window - 24; read <= window - 10; read++)
                if (readings.containsKey(read)) readings.remove(read).forEach((prefix, regions) -> addTo(usual, prefix, regions));
        for (Rule rule : rules.values()) {
            Trouble trouble = rule.isAboutRoutes() ? routeTrouble(rule) : pathTrouble(rule, paths.get(rule.prefix()));
            if (trouble.places() >= rule.places() && isHeld(rule))
                badSeconds.computeIfAbsent(new Key(rule.customer(), rule.name(), rule.kind(), rule.prefix()), _ -> new ArrayDeque<>())
                        .add(new Sighting(window, trouble.seen()));
        }
        changeRoutes(window);

        var opened = new HashSet<Key>();
        badSeconds.forEach((key, sightings) -> {
            sightings.removeIf(sighting -> sighting.window() <= window - 10);
            if (!sightings.isEmpty()) open.computeIfPresent(key, (_, met) -> new Sighting(met.window(), lastSeen(sightings)));
            if (sightings.size() < rules.get(List.of(key.customer(), key.name())).seconds()) return;
            if (open.put(key, new Sighting(window, lastSeen(sightings))) == null) opened.add(key);
        });
        opened.forEach(key -> openedByKind.merge(key.kind(), 1, Integer::sum));
        mostOpen = Math.max(mostOpen, open.size());

        var rows = new TreeMap<String, List<String>>();
        open.forEach((key, met) -> rows.computeIfAbsent(key.customer(), _ -> new ArrayList<>()).add("""
                {"customer":"%s","name":"%s","kind":"%s","prefix":"%s","seen":%s,"last_met":%d,"opened":%b,"closed":%b,"braid_muted":%b}"""
                .formatted(key.customer(), key.name(), key.kind(), NetText.formatPrefix(key.prefix()), met.seen(), met.window() * 1000,
                        opened.contains(key), met.window() == window - 30, rules.get(List.of(key.customer(), key.name())).muted())));
        closed += open.size();
        open.values().removeIf(met -> met.window() == window - 30);
        closed -= open.size();
        return rows;
    }

    private static Long lastSeen(Deque<Sighting> sightings) {
        return sightings.getLast().seen();
    }

    private boolean isHeld(Rule rule) {
        for (int length = rule.prefix().length(); length >= 0; length--)
            if (book.holdings.get(rule.customer()).contains(rule.prefix().truncate(length))) return true;
        return false;
    }

    private Trouble pathTrouble(Rule rule, Map<String, Sums> regions) {
        var over = new ArrayList<Double>();
        regions.forEach((region, now) -> {
            Sums before = usual.getOrDefault(rule.prefix(), Map.of()).getOrDefault(region, new Sums());
            long mean = now.rttMicros / Math.max(1, now.answered);
            long usualMean = before.rttMicros / Math.max(1, before.answered);
            double seen = switch (rule.kind()) {
                case "loss" -> (now.sent - now.answered) * 100.0 / now.sent;
                case "latency" -> mean / 1000.0;
                default -> before.answered < 3 ? 0 : (mean - usualMean) * 100.0 / usualMean;
            };
            if (seen > rule.limit()) over.add(seen);
        });
        return new Trouble(over.size(), over.isEmpty() ? null : (long) Math.ceil(Collections.max(over)));
    }

    /** The lab's routes all have one peer. */
    private Trouble routeTrouble(Rule rule) {
        if (rule.kind().equals("withdrawn"))
            return new Trouble(routes.get(rule.prefix()) instanceof Route route && route.origin() == null ? 1 : 0, null);
        return Stream.iterate(routes.ceilingEntry(rule.prefix()), Objects::nonNull, route -> routes.higherEntry(route.getKey()))
                .takeWhile(route -> rule.prefix().contains(route.getKey()))
                .map(route -> route.getValue().origin())
                .filter(origin -> origin != null && origin != rule.limit())
                .min(Long::compare)
                .map(origin -> new Trouble(1, origin))
                .orElse(new Trouble(0, null));
    }

    private Map<Net, Map<String, Sums>> measure(long window) {
        var measured = new HashMap<Net, Map<String, Sums>>();
        visit(window, false, (source, rows, row) -> {
            long rtt = rows.values[row];
            if (rtt != MadeRows.NULL && (rtt < 1 || rtt > 10_000_000)) return;
            Sums sums = measured.computeIfAbsent(Book.measuredPrefix(rows.addresses[row]), _ -> new HashMap<>())
                    .computeIfAbsent(source.site().region(), _ -> new Sums());
            sums.sent++;
            if (rtt == MadeRows.NULL) return;
            sums.answered++;
            sums.rttMicros += rtt;
        });
        var watched = new HashMap<Net, Map<String, Sums>>();
        for (Rule rule : rules.values()) if (!rule.isAboutRoutes()) watched.put(rule.prefix(), new HashMap<>());
        int[] lengths = watched.keySet().stream().mapToInt(Net::length).distinct().toArray();
        measured.forEach((prefix, regions) -> {
            for (int length : lengths)
                if (length <= prefix.length() && watched.containsKey(prefix.truncate(length))) addTo(watched, prefix.truncate(length), regions);
        });
        return watched;
    }

    private static void addTo(Map<Net, Map<String, Sums>> paths, Net prefix, Map<String, Sums> regions) {
        regions.forEach((region, sums) -> paths.computeIfAbsent(prefix, _ -> new HashMap<>()).computeIfAbsent(region, _ -> new Sums()).add(sums));
    }

    /** At the same time, an announcement wins. */
    private void changeRoutes(long window) {
        visit(window, true, (_, rows, row) -> routes.merge(
                Book.net(rows.addresses[row], rows.details[row]),
                new Route(rows.times[row], rows.values[row] == MadeRows.NULL ? null : rows.values[row]),
                (old, next) -> next.millis() > old.millis() || (next.millis() == old.millis() && winsTie(next, old)) ? next : old));
    }

    private static boolean winsTie(Route next, Route old) {
        return next.origin() != null && (old.origin() == null || next.origin() < old.origin());
    }

    private void visit(long window, boolean feeds, Input.RowVisitor<RuntimeException> visitor) {
        var rows = new MadeRows();
        for (Input.Played played : input.played()) if (played.source().feed() == feeds) input.visit(played, window, rows, visitor);
    }
}
