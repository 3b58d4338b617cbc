package dev.braid.cluster;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes that save and seal a site's batches, or a share of them. Members may be at other sites.
 *
 * @param listed the nodes that the site's {@code ingest} list last named for it. Its seats go to them one at a time, unless it is retired.
 * @param retired it has been taken off that list. Its buckets go to the site's other trios and its seats to their nodes, where it goes on
 *     serving what it has saved.
 * @param before its members until a seat began to move, while the heir prepares and takes no part. Otherwise it is empty.
 * @param guests the nodes that only hold a dead member's seat for it. Sources don't know them.
 */
public record Trio(
        String name,
        String site,
        List<NodeId> members,
        List<NodeId> listed,
        boolean retired,
        List<NodeId> before,
        List<NodeId> guests) {
    public Trio(String name, String site, List<NodeId> members) {
        this(name, site, members, members, false, List.of(), List.of());
    }

    public boolean keepsTables() {
        return name.equals(Topology.TABLES);
    }

    /** The nodes that take its sources' batches. One whose seat is lent, or whose trio is retired, still forwards them. */
    public List<NodeId> inUse() {
        return Stream.of(members, listed, before)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    public boolean uses(NodeId node) {
        return members.contains(node) || listed.contains(node) || before.contains(node);
    }

    /** The member whose seat can still go back, if there is one. */
    public @Nullable NodeId heir() {
        return members.stream()
                .filter(member -> !before.isEmpty() && !before.contains(member))
                .findFirst()
                .orElse(null);
    }

    /** Whether a node's seat has gone to the {@link #heir}, and may come back to it. */
    public boolean isStandingBy(NodeId node) {
        return before.contains(node) && !members.contains(node);
    }

    public Trio listing(List<NodeId> nodes) {
        return new Trio(
                name,
                site,
                members,
                members.containsAll(nodes) ? members : nodes,
                false,
                before,
                guestsThat(guest -> !nodes.contains(guest)));
    }

    public Trio retiring() {
        return retired ? this : new Trio(name, site, members, members, true, before, guests);
    }

    public Trio remembering(List<NodeId> earlier) {
        return new Trio(
                name,
                site,
                members,
                listed,
                retired,
                earlier,
                guestsThat(guest -> members.contains(guest) || earlier.contains(guest)));
    }

    public Trio asBefore() {
        return new Trio(name, site, before, listed, retired, List.of(), guests);
    }

    /** The list stays, so the seat goes back. */
    public Trio lending(NodeId old, NodeId heir) {
        List<NodeId> guestsNow = Stream.concat(guests.stream(), Stream.of(heir))
                .filter(guest -> !guest.equals(old) && !listed.contains(guest))
                .toList();
        return new Trio(name, site, replace(members, old, heir), listed, retired, List.of(), guestsNow);
    }

    /** The heir takes a node's place for good, as a member and in the list. */
    public Trio withSeat(NodeId old, NodeId heir) {
        var seated = new Trio(name, site, replace(members, old, heir), listed, retired, List.of(), guests);
        if (retired) return seated;
        return seated.listing(
                listed.contains(old) && listed.contains(heir) ? seated.members : replace(listed, old, heir));
    }

    private List<NodeId> guestsThat(Predicate<NodeId> stay) {
        return guests.stream().filter(stay).toList();
    }

    private static List<NodeId> replace(List<NodeId> nodes, NodeId old, NodeId heir) {
        return nodes.stream().map(node -> node.equals(old) ? heir : node).toList();
    }
}
