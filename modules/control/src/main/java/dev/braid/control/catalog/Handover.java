package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose present version is about to end. Its gateways hold at {@code earliestEnd}, and once they have said how
 * far they got, the end is fixed and the successor takes over.
 *
 * @param successor a new text, whose id is 0; or the version whose sites are to change; or null if the query is dropped
 *     or stopped. Its windows and sites are settled with the end.
 * @param admits the trios of new sites that open when it ends
 * @param urgent whether its windows are held up anyway, so that a long hold costs nothing
 * @param sinceVersion the version that set the hold
 * @param partOfScript whether it may end only together with other statements, which the placer that began it remembers
 */
public record Handover(
        String name,
        long earliestEnd,
        @Nullable Query successor,
        List<String> admits,
        @Nullable String stoppedBecause,
        boolean urgent,
        long sinceVersion,
        boolean partOfScript) {

    /** Ends a version at a window that lies ahead, so that nothing is held up. */
    public static Handover planned(Query successor, long end, List<String> admits, long version) {
        return new Handover(successor.name(), end, successor, admits, null, false, version, false);
    }

    /** Ends the versions from {@code oldest} on at the first window that no console has had. */
    public static Handover urgent(
            Query oldest, @Nullable Query successor, @Nullable String stoppedBecause, long version) {
        return new Handover(
                oldest.name(), oldest.firstWindow(), successor, List.of(), stoppedBecause, true, version, false);
    }

    public Handover asPartOfScript() {
        return new Handover(name, earliestEnd, successor, admits, stoppedBecause, urgent, sinceVersion, true);
    }

    public boolean isReplacement() {
        return successor != null && successor.id() == 0;
    }

    /** The sites that the successor leaves out by its own option, whether or not they are suspended. */
    public List<String> silentSites() {
        return successor == null ? List.of() : silentSitesOf(successor);
    }

    public static List<String> silentSitesOf(Query version) {
        return version.plan().options().leavesSitesOut() ? version.leftOutSites() : List.of();
    }
}
