package dev.braid.control.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.catalog.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose present version is about to end. Its gateways hold at {@code earliestEnd}, and once they have said how
 * far they got, the end is fixed and the successor takes over.
 *
 * @param urgent whether its windows are held up anyway, so that a long hold costs nothing
 * @param sinceVersion the version that set the hold
 */
public record Handover(String name, Purpose purpose, long earliestEnd, boolean urgent, long sinceVersion) {
    /** Why the version ends. A successor's windows and sites are settled with the end. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    @JsonSubTypes({
        @JsonSubTypes.Type(Replace.class),
        @JsonSubTypes.Type(Renew.class),
        @JsonSubTypes.Type(Recount.class),
        @JsonSubTypes.Type(Replan.class),
        @JsonSubTypes.Type(Drop.class),
        @JsonSubTypes.Type(Stop.class)
    })
    public sealed interface Purpose {}

    /** @param text has the id 0 */
    public record Replace(Query text) implements Purpose {}

    /**
     * The same text goes on over other sites.
     *
     * @param admits the trios of new sites that open when the version ends
     */
    public record Renew(Query version, List<String> admits) implements Purpose {}

    /**
     * The same text goes on with the plan and tables that an upgrade has chosen. This can't be called off.
     *
     * @param sources for each of those tables, the place among the present ones of that whose baseline it may start from, or -1
     */
    public record Replan(Query version, List<Integer> sources) implements Purpose {}

    /** The same version goes on in a new epoch, without some sites and with others. */
    public record Recount(List<String> leaving, List<String> returning) implements Purpose {}

    public record Drop() implements Purpose {}

    public record Stop(String reason) implements Purpose {}

    /** Ends a version at a window that lies ahead, so that nothing is held up. */
    public static Handover planned(String name, Purpose purpose, long end, long version) {
        return new Handover(name, purpose, end, false, version);
    }

    /** Ends the versions from {@code oldest} on at the first window that no console has had. */
    public static Handover urgent(Query oldest, Purpose purpose, long version) {
        return new Handover(oldest.name(), purpose, oldest.firstWindow(), true, version);
    }

    public @Nullable Query successor() {
        return switch (purpose) {
            case Replace(Query text) -> text;
            case Renew renew -> renew.version();
            case Replan replan -> replan.version();
            case Recount _, Drop _, Stop _ -> null;
        };
    }

    /** Whether consoles wait for it to leave a site out. */
    public boolean leavesOutAtOnce() {
        return urgent && purpose instanceof Recount;
    }

    /** Whether the query has windows after the change. */
    public boolean goesOn() {
        return purpose instanceof Recount || successor() != null;
    }

    public List<String> admits() {
        return purpose instanceof Renew renew ? renew.admits() : List.of();
    }

    public @Nullable String stoppedBecause() {
        return purpose instanceof Stop(String reason) ? reason : null;
    }

    public boolean isReplan() {
        return purpose instanceof Replan;
    }

    public boolean isReplacement() {
        return purpose instanceof Replace;
    }

    /** The sites that the successor leaves out by its own option, whether or not they are suspended. */
    public List<String> silentSites() {
        if (purpose instanceof Recount recount) return recount.leaving();
        return successor() instanceof Query successor ? silentSitesOf(successor) : List.of();
    }

    public static List<String> silentSitesOf(Query version) {
        return version.plan().options().leavesSitesOut() ? version.leftOutSites() : List.of();
    }
}
