package dev.braid.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a version's sites have changed since it began. Each change begins an <i>epoch</i>, whose windows are the query over all the data of
 * the sites that it counts, look-back included. See journal/routine-outages.md.
 *
 * @param firstLeftOut the sites that the version began without
 * @param absences those that reach into the epochs that are left
 * @param changes one for each epoch whose windows may still have to be computed, oldest first
 */
public record Timeline(List<String> firstLeftOut, List<Absence> absences, List<Change> changes) {
    /** Of a version whose sites have never changed. */
    public static final Timeline NONE = new Timeline(List.of(), List.of(), List.of());

    /** Windows that do without a site. */
    public record Absence(String site, List<String> trios, long firstWindow, long endWindow) {
        boolean covers(long window) {
            return firstWindow <= window && window < endWindow;
        }

        Absence endingAt(long window) {
            return new Absence(site, trios, firstWindow, window);
        }
    }

    /**
     * The start of an epoch.
     *
     * @param version of the catalog that last said which sites it counts
     * @param millis when that was decided
     */
    public record Change(long window, long version, long millis) {
        Change at(long other) {
            return new Change(other, version, millis);
        }
    }

    /** For a version that is about to have its first change. */
    public static Timeline beginningWithout(List<Absence> absences) {
        return new Timeline(absences.stream().map(Absence::site).toList(), absences, List.of(new Change(0, 0, 0)));
    }

    /** Earlier windows are on the console nodes' disks, and no stage gives them again. */
    public long computedFrom() {
        return changes.isEmpty() ? 0 : changes.getFirst().window;
    }

    /** The catalog's version at the newest change, or 0. */
    public long version() {
        return changes.isEmpty() ? 0 : changes.getLast().version;
    }

    /** The first window whose sites a node may have wrong, if it knows only the changes up to a version of the catalog. */
    public long knownBefore(long version) {
        if (version >= version()) return Query.OPEN;
        // It may have missed a change that has been folded away too.
        if (version < changes.getFirst().version) return 0;
        return changes.stream()
                .filter(change -> change.version > version)
                .findFirst()
                .orElseThrow()
                .window;
    }

    /** The version of the catalog that gave a window its sites, or 0. */
    public long decidedIn(long window) {
        for (Change change : changes.reversed()) if (change.window <= window) return change.version;
        return 0;
    }

    Stream<Absence> absencesAt(long window) {
        return absences.stream().filter(absence -> absence.covers(window));
    }

    /** The first window from this one on that counts a site, or {@link Query#OPEN}. */
    public long firstCounting(String site, long window) {
        return absencesAt(window)
                .filter(absence -> absence.site.equals(site))
                .mapToLong(Absence::endWindow)
                .findFirst()
                .orElse(window);
    }

    /** With no rows of a site from the change's window on. */
    public Timeline without(String site, List<String> trios, Change change) {
        long first = firstCounting(site, change.window);
        if (first == Query.OPEN) return this;
        var changed = new ArrayList<Absence>();
        long since = first;
        for (Absence absence : absences)
            if (absence.site.equals(site) && absence.endWindow >= first) since = Math.min(since, absence.firstWindow);
            else changed.add(absence);
        changed.add(new Absence(site, trios, since, Query.OPEN));
        return changedFrom(change.at(first), changed);
    }

    /** With a site's rows from the change's window on. */
    public Timeline with(String site, Change change) {
        List<Absence> changed = absences.stream()
                .map(absence -> absence.site.equals(site) && absence.endWindow > change.window
                        ? absence.endingAt(change.window)
                        : absence)
                .filter(absence -> absence.firstWindow < absence.endWindow)
                .toList();
        return changedFrom(change, changed);
    }

    /** All later epochs have other sites now, too. */
    private Timeline changedFrom(Change change, Collection<Absence> changed) {
        var all = new ArrayList<Change>();
        for (Change earlier : changes) if (earlier.window < change.window) all.add(earlier);
        all.add(change);
        for (Change later : changes) if (later.window > change.window) all.add(change.at(later.window));
        return new Timeline(firstLeftOut, List.copyOf(changed), List.copyOf(all));
    }

    /** Without its oldest epoch, and the absences that end with that. */
    public Timeline folded() {
        List<Change> rest = List.copyOf(changes.subList(1, changes.size()));
        return new Timeline(
                firstLeftOut,
                absences.stream()
                        .filter(absence -> absence.endWindow > rest.getFirst().window)
                        .toList(),
                rest);
    }
}
