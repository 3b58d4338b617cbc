package dev.braid.ingest;

import dev.braid.ingest.closing.Culprits;
import dev.braid.ingest.closing.GracePeriod;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells whoever is on call what is wrong with a member. It works that out only when asked. */
final class Alarms {
    private static final int NAMED_SOURCES = 5;

    private final Loop loop;
    private Map<String, Long> firstSeen = new HashMap<>();

    Alarms(Loop loop) {
        this.loop = loop;
    }

    List<Warning> of(TrioMember member) {
        var found = new Findings();
        inspect(member, found);
        firstSeen = found.seen;
        return found.warnings;
    }

    private static void inspect(TrioMember member, Findings found) {
        String trio = "trio " + member.trio().name();
        if (member.core.admission.isStuck())
            found.add(
                    "ingest-disk-stuck",
                    trio,
                    "A write to the log of " + trio + " has not ended for over 5 s, or too much waits for it.",
                    "This node refuses batches, and holds no second copies.",
                    "Check this node's disk. The node recovers by itself once the disk answers.");
        else if (member.core.admission.isFull())
            found.add(
                    "ingest-disk-full",
                    trio,
                    "The disk has no room for the batches of " + trio + ".",
                    "This node refuses batches, and holds no second copies.",
                    "Free some space or shorten the retention. The node recovers by itself.");
        else if (member.store.shard().equals(member.trio().name())) inspectRoom(member.retention, trio, found);
        if (!member.store.damaged().isEmpty())
            found.add(
                    "ingest-log-damaged",
                    trio,
                    member.store.damaged().size() + " records of " + trio
                            + " are damaged, and no peer has supplied them yet.",
                    "Exports and replays of their windows wait at this node.",
                    "Bring the other members up, and check this disk.");
        for (TrioPeer peer : member.peers)
            if (member.recovering.fencing.keepsWaiting(peer)
                    && !member.peers.other(peer).isOpen())
                found.add(
                        "ingest-fence-stuck",
                        trio,
                        peer.id() + " of " + trio + " is back, but was fenced off, and "
                                + member.peers.other(peer).id() + " is not here to agree to its return.",
                        "The site saves nothing, and results are stale.",
                        "Start " + member.peers.other(peer).id() + ", on an empty disk if need be, or replace it.");
        if (member.saving.stamper.isFull())
            found.add(
                    "ingest-keys-full",
                    trio,
                    "The idempotency keys of the last five minutes fill their share of the heap.",
                    "Requests with a new key get 429.",
                    "Send more rows in each request, or give the members of " + trio + " larger heaps.");
        if (member.recovering.recovery.hasLostHistory()) {
            found.add(
                    "ingest-history-lost",
                    trio,
                    "Two or three disks of " + trio + " are empty or old, so what it last saved may be on none.",
                    member.trio().keepsTables()
                            ? "Tables with a primary key can't be read or changed."
                            : "The site saves and exports nothing, and results are stale.",
                    "Start the members on their own disks. If those are gone, "
                            + (member.trio().keepsTables()
                                    ? "`braid nodes accept-loss --trio _tables` gives up all their rows,"
                                    : "suspend the site and run `braid nodes accept-loss`,")
                            + " or see the runbook for how to go on with what is left.");
            return;
        }
        if (!member.recovering.recovery.isReady()) {
            found.add(
                    "ingest-merging",
                    trio,
                    "This node has just started in " + trio + ", and is " + member.recovering.recovery.activity() + ".",
                    "It takes no batches. If a second member is down, the site saves nothing and results are stale.",
                    member.recovering.recovery.isHeldUpForLong()
                            ? "Start that member, on an empty disk if need be, or replace it. As a last resort, override the wait:"
                                    + " if this node's disk is not current, that can lose acknowledged batches and change a window."
                            : "This passes by itself once the trio's members run. Start any that doesn't.");
            return;
        }
        for (TrioPeer peer : member.peers)
            if (!peer.isStoring())
                found.add(
                        "ingest-member-down",
                        trio + peer.id(),
                        peer.id() + " of " + trio + " is silent or restarting, or its disk is full or stuck.",
                        member.peers.anyStoring()
                                ? "The trio can't survive another failure. "
                                        + (member.recovering.fencing.excuses(peer)
                                                ? "It is fenced off, so either of the others may restart."
                                                : "A member that restarts has to wait for it.")
                                : "This machine is alone, and refuses batches.",
                        "Start or reconnect " + peer.id() + ", or replace it.");
        if (member.recovering.refill.unfilledPeer() instanceof TrioPeer peer)
            found.add(
                    "ingest-history-in-doubt",
                    trio,
                    "This node and " + peer.id() + " of " + trio + " lost their disks before either was refilled.",
                    "Batches that only those two held are gone, so exports of earlier times are refused.",
                    "Start one of them on its own disk. If both are gone, run `braid nodes stop-waiting --force` for this node.");
        else if (!member.recovering.isWhole())
            found.add(
                    "ingest-history-incomplete",
                    trio,
                    "This node is still merging the history of " + trio + ".",
                    "Old batches may have only one copy.",
                    "Wait for this to pass before you stop another member.");
        if (member.recovering.isStoring() ? member.peers.anyStoring() : member.peers.bothStoring())
            inspectWindows(member, trio, found);
        inspectSources(member.core.roster.culprits(), trio, found);
        long skew = member.peers.ownClockErrorMillis();
        if (!member.peers.knowsSiteClock())
            found.add(
                    "ingest-clock-wrong",
                    trio,
                    "The two clocks of " + trio + " that this node has heard disagree, and either may be wrong.",
                    "The site goes by the slower one, and refuses rows that have no time.",
                    "Check both machines' time service, or start the third member.");
        else if (Math.abs(skew) > Windows.LENGTH_MILLIS)
            found.add(
                    "ingest-clock-wrong",
                    trio,
                    "This node's clock is " + skew + " ms off the others of " + trio + ".",
                    "Nothing yet, but a second wrong clock would move the site's time.",
                    "Check this machine's time service.");
    }

    private static void inspectSources(Culprits culprits, String trio, Findings found) {
        String lateRows = "Some of their rows are late, and count in no live window.";
        if (!culprits.seldom().isEmpty())
            found.add(
                    "ingest-sources-late",
                    trio + "seldom",
                    "At " + trio + ", " + named(culprits.seldom()) + " send less often than once a second.",
                    "Each holds windows up at first. Then it gets only its grace, and some of its rows count in no live window.",
                    "Have them send at least once a second, an empty batch if need be, or give their stream a grace as long as their pauses.");
        if (!culprits.behind().isEmpty())
            found.add(
                    "ingest-sources-late",
                    trio + "behind",
                    "At " + trio + ", the batches of " + named(culprits.behind())
                            + " always end well before they come: the first one's by "
                            + (culprits.lagMillis() + 500) / 1000 + " s.",
                    lateRows,
                    "Set their clocks, and have them send each batch as it ends, ahead of any backlog. If that lag is meant, give their stream a longer grace.");
        if (!culprits.unsteady().isEmpty())
            found.add(
                    "ingest-sources-late",
                    trio + "unsteady",
                    "At " + trio + ", " + named(culprits.unsteady())
                            + " have often been given up on in the last 10 minutes.",
                    lateRows,
                    "Check their machines and their network, or give their stream a longer grace.");
        if (!culprits.undeclared().isEmpty())
            found.add(
                    "ingest-failover-undeclared",
                    trio,
                    "At " + trio + ", " + named(culprits.undeclared())
                            + " declare no failover time, and have held a window past its deadline in the last 10 minutes.",
                    "Such a source holds results for failover_grace whenever it falls silent.",
                    "Have them try a second node soon, and say so with the header Braid-Failover-Ms or their stream's option failover.");
    }

    private static String named(List<SourceId> sources) {
        List<String> names =
                sources.stream().limit(NAMED_SOURCES).map(SourceId::name).toList();
        return sources.size() > NAMED_SOURCES
                ? sources.size() + " sources, such as " + names + ","
                : "the sources " + names;
    }

    private static void inspectRoom(Retention retention, String trio, Findings found) {
        Duration untilFull = retention.untilDiskIsFull();
        if (untilFull != null)
            found.add(
                    "ingest-disk-filling",
                    trio,
                    "At the present rate, the batches of " + trio + " fill the disk in " + roughly(untilFull) + ".",
                    "Nothing yet. Then this node will refuse batches.",
                    "Free some space, shorten the retention, or set a lower retention_size. A query that is behind or paused holds its input back.");
        Duration kept = retention.shortenedTo();
        if (kept != null)
            found.add(
                    "ingest-retention-short",
                    trio,
                    "At the present rate, the log of " + trio + " has room for " + roughly(kept)
                            + " of batches, which is less than the retention.",
                    "Older batches go early. They can't be exported or sent again, and no query can start before them.",
                    "Raise retention_size, or shorten the retention.");
    }

    private static String roughly(Duration time) {
        return time.toMinutes() < 120 ? time.toMinutes() + " min" : time.toHours() + " h";
    }

    private static void inspectWindows(TrioMember member, String trio, Findings found) {
        long window = member.ledger.closedBefore();
        long due = Windows.deadlineMillis(window);
        if (member.peers.siteMillis() <= due) return;
        GracePeriod.Wait wait = member.closing.grace.current();
        List<SourceId> sources = wait.sources();
        if (sources.isEmpty()) return;
        List<String> names =
                sources.stream().limit(NAMED_SOURCES).map(SourceId::name).toList();
        found.warnings.add(new Warning(
                "ingest-waiting-for-sources",
                "Window " + window + " of " + trio + " is waiting for " + sources.size() + " sources, such as " + names
                        + ". They get " + wait.rule().allowance() + ".",
                Windows.endMillis(window),
                "Every query that reads site " + member.trio().site() + " is stale.",
                "Check those sources and their network. If they are gone for good, release the site."));
    }

    private final class Findings {
        final List<Warning> warnings = new ArrayList<>();
        final Map<String, Long> seen = new HashMap<>();

        void add(String code, String subject, String problem, String affects, String advice) {
            long since = firstSeen.getOrDefault(code + subject, loop.wallMillis());
            seen.put(code + subject, since);
            warnings.add(new Warning(code, problem, since, affects, advice));
        }
    }
}
