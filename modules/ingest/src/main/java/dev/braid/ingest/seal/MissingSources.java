package dev.braid.ingest.seal;

import dev.braid.ingest.Absences.Stretch;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Tells what a window really lacks of the sources that were given up on. */
public final class MissingSources {
    private MissingSources() {}

    /**
     * Names those of the sources that its batches leave gaps in.
     *
     * @param labels those of the batches that are of these sources
     * @param beganEarlier whether a source's present run had begun before the window
     */
    static Seal seal(
            long window,
            BatchSet batches,
            List<SourceId> givenUpOn,
            List<Label> labels,
            Predicate<SourceId> beganEarlier) {
        var newcomers = new ArrayList<SourceId>();
        bySource(givenUpOn, labels).forEach((source, its) -> {
            boolean isOneRun =
                    !its.isEmpty() && its.subList(0, its.size() - 1).stream().noneMatch(Label::last);
            if (isOneRun && !beganEarlier.test(source)) newcomers.add(source);
        });
        Set<SourceId> missing =
                gaps(window, new Seal(batches, givenUpOn, newcomers), labels).keySet();
        return new Seal(
                batches,
                List.copyOf(missing),
                newcomers.stream().filter(missing::contains).toList());
    }

    /** What some batches leave uncovered, for each of a seal's missing sources that has a gap. They are the seal's, and any late ones. */
    public static SortedMap<SourceId, List<Stretch>> gaps(long window, Seal seal, List<Label> labels) {
        var gaps = new TreeMap<SourceId, List<Stretch>>();
        Set<SourceId> newcomers = Set.copyOf(seal.newcomers());
        bySource(seal.missing(), labels).forEach((source, its) -> {
            long from = Windows.startMillis(window);
            if (newcomers.contains(source)) from = Math.max(from, firstSealedMillis(its, seal));
            List<Stretch> left = new Stretch(source.name(), from, Windows.endMillis(window)).without(covered(its));
            if (!left.isEmpty()) gaps.put(source, left);
        });
        return gaps;
    }

    private static long firstSealedMillis(List<Label> labels, Seal seal) {
        return labels.stream()
                .filter(label -> seal.batches().contains(label.key()))
                .mapToLong(Label::from)
                .min()
                .orElse(0);
    }

    /** After its last batch, a source owes nothing until its next run. */
    private static List<Stretch> covered(List<Label> labels) {
        var covered = new ArrayList<Stretch>();
        for (int i = 0; i < labels.size(); i++) {
            Label label = labels.get(i);
            long next = i + 1 < labels.size() ? labels.get(i + 1).from() : Long.MAX_VALUE;
            covered.add(new Stretch(
                    label.source().name(), label.from(), label.last() ? Math.max(label.until(), next) : label.until()));
        }
        return covered;
    }

    /** Each source's batches, in order. */
    private static SortedMap<SourceId, List<Label>> bySource(List<SourceId> sources, List<Label> labels) {
        var bySource = new TreeMap<SourceId, List<Label>>();
        for (SourceId source : sources) bySource.put(source, new ArrayList<>());
        for (Label label : labels) if (bySource.get(label.source()) instanceof List<Label> its) its.add(label);
        for (List<Label> its : bySource.values())
            its.sort(Comparator.comparingLong(Label::from).thenComparingLong(Label::until));
        return bySource;
    }
}
