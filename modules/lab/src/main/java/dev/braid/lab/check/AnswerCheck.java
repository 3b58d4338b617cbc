package dev.braid.lab.check;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.RowsDigest;
import dev.braid.lab.record.WatchRecord;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Compares what consoles were told with each other, in every window, and with the oracle, in the chosen ones. */
final class AnswerCheck {
    private final RunFacts evidence;
    private final SortedMap<Long, Map<String, Set<WatchRecord.Answer>>> answers = new TreeMap<>();
    private final Set<String> leftOut = new TreeSet<>();
    private final Map<String, List<CheckedQuery>> possibleVersions = new HashMap<>();
    private final Map<String, Integer> windowsWithRows = new TreeMap<>();

    AnswerCheck(RunFacts evidence) {
        this.evidence = evidence;
        for (WatchRecord watch : evidence.records.watches())
            for (WatchRecord.Answer answer : watch.answers()) {
                answers.computeIfAbsent(answer.window(), _ -> new TreeMap<>())
                        .computeIfAbsent(answer.query(), _ -> new LinkedHashSet<>())
                        .add(answer);
                leftOut.addAll(answer.leftOut());
            }
    }

    /** Returns how many answers were compared with the oracle's. */
    long run(List<Period> spans, Path spillDirectory) throws SQLException {
        answers.values().forEach(byQuery -> byQuery.values().forEach(this::checkAgreement));
        long compared = 0;
        long last = Math.min(evidence.lastWindow(), evidence.input.firstUncertainWindow() - 1);

        try (var oracle =
                new Oracle(evidence.plan, evidence.clock, evidence.input, List.copyOf(leftOut), spillDirectory)) {
            for (var window : answers.headMap(last + 1).entrySet()) {
                long second = window.getKey() - evidence.clock.firstMeasuredWindow();
                if (spans.stream().noneMatch(span -> span.contains(second))) continue;
                oracle.advanceTo(window.getKey());
                for (Set<WatchRecord.Answer> copies : window.getValue().values())
                    for (WatchRecord.Answer answer : copies) {
                        compare(answer, oracle);
                        compared++;
                    }
            }
        }
        if (compared == 0) evidence.findings.add(Promise.EVIDENCE, "no window could be compared with the oracle's");
        windowsWithRows.forEach((query, windows) -> {
            if (windows == 0 && !evidence.changedAfter.containsKey(query))
                evidence.findings.add(Promise.EVIDENCE, query + " had no rows in any checked window");
        });
        possibleVersions.forEach((query, versions) -> {
            if (versions.size() > 1) evidence.findings.add(Promise.EVIDENCE, query + " never reached its last version");
        });
        return compared;
    }

    private void checkAgreement(Set<WatchRecord.Answer> copies) {
        WatchRecord.Answer any = copies.iterator().next();
        String what = any.query() + " " + evidence.describe(any.window());
        if (copies.size() > 1) evidence.findings.add(Promise.EXACT, "consoles disagree on " + what + ": " + copies);
        if (any.missingSources() > 0) evidence.seen.add("missing_sources");
        if (any.leftOut().isEmpty()) return;
        evidence.seen.add("left_out");
        if (!evidence.scenario.expect().mayLeaveOut().containsAll(any.leftOut()))
            evidence.findings.add(Promise.SITES, what + " leaves out " + any.leftOut());
    }

    /** A replaced query may go on to its next version at any window, but never back. */
    private void compare(WatchRecord.Answer answer, Oracle oracle) throws SQLException {
        List<CheckedQuery> versions = possibleVersions.computeIfAbsent(
                answer.query(), name -> CheckedQuery.versionsOf(name, evidence.scenario));
        windowsWithRows.merge(answer.query(), Math.min(1, answer.rows()), Integer::sum);
        List<SortedMap<String, String>> right = List.of();
        for (int i = 0; i < versions.size(); i++) {
            right = oracle.answer(versions.get(i), answer.leftOut());
            if (RowsDigest.of(right) != answer.digest()) continue;
            possibleVersions.put(answer.query(), versions.subList(i, versions.size()));
            return;
        }
        evidence.findings.add(
                Promise.EXACT, answer.query() + " " + evidence.describe(answer.window()) + " should be " + right);
    }

    List<String> leftOut(String query, long window) {
        return answers.getOrDefault(window, Map.of()).getOrDefault(query, Set.of()).stream()
                .map(WatchRecord.Answer::leftOut)
                .findFirst()
                .orElse(List.of());
    }

    /** The sites that any query left out between two times. */
    Set<String> leftOutBetween(long fromMillis, long untilMillis) {
        var sites = new TreeSet<String>();
        for (var byQuery :
                answers.subMap(fromMillis / 1000, untilMillis / 1000 + 1).values())
            for (Set<WatchRecord.Answer> copies : byQuery.values())
                for (WatchRecord.Answer answer : copies) sites.addAll(answer.leftOut());
        return sites;
    }

    int missingSources(String query, long window) {
        return answers.getOrDefault(window, Map.of()).getOrDefault(query, Set.of()).stream()
                .mapToInt(WatchRecord.Answer::missingSources)
                .findFirst()
                .orElse(-1);
    }
}
