package dev.braid.ingest.closing;

import dev.braid.ingest.Ingest;
import dev.braid.ingest.closing.Evidence.Standing;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The rule that will first let the trio give up on a source, and the least time until then. */
record GraceVerdict(Rule rule, long remainingMillis) {
    private static final long UNMET = Long.MAX_VALUE;
    private static final int MEMBERS = 3;

    /**
     * The rule of closing.
     *
     * @param nodes the evidence of the trio's members and then of the site's other ingest nodes, or null from one that
     *     hasn't answered
     * @param inTouch how many members are answering, this one too
     * @param lagMillis how far the source is behind the present
     */
    static GraceVerdict of(Source source, @Nullable Evidence[] nodes, int inTouch, long lagMillis, long nowAt) {
        long grace = source.stream.graceMillis();
        long declaredWait = source.declaredWaitMillis(nowAt);
        long longWait = source.longWaitMillis(nowAt);
        boolean declares = source.declaration.millis() > 0;
        @Nullable Evidence[] members = Arrays.copyOf(nodes, MEMBERS);

        // It may have sent its batch to any node, so all of them must vouch that none came.
        long byGrace = until(
                nodes.length, nodes, node -> node.standing() == Standing.SOUND ? grace - node.usedMillis() : UNMET);

        // No node can have lost a batch that is not due, as that of a source which sends every few seconds.
        if (lagMillis < source.spans.habitualPauseMillis())
            byGrace = until(2, members, member -> grace - member.usedMillis());

        // It has offered its batch to two nodes, so one of all but one has seen it.
        @Nullable Evidence[] offered = source.declaration.wasForwardedSince(nowAt - longWait) ? nodes : members;
        long byDeclaration = declares
                ? until(
                        offered.length - 1,
                        offered,
                        node -> node.standing() == Standing.FAILED ? UNMET : declaredWait - node.silentMillis())
                : UNMET;

        // By now it has tried any two members.
        long byFailoverGrace = until(2, members, member -> longWait - member.absentMillis());

        // One that keeps sending is never silent. Any member may be what holds it back, so all that are working must
        // agree.
        if (nowAt - source.triedAt <= source.spans.expectedMillis() + grace) {
            long idleLimit = idleLimitMillis(source, lagMillis, nowAt);
            long byIdleTime = until(
                    Math.max(2, inTouch - countFailed(members)),
                    members,
                    member -> Math.max(idleLimit - member.idleMillis(), grace - member.waitedMillis()));
            if (declares && idleLimit == declaredWait) byDeclaration = Math.min(byDeclaration, byIdleTime);
            else byFailoverGrace = Math.min(byFailoverGrace, byIdleTime);
        }

        if (byGrace <= Math.min(byDeclaration, byFailoverGrace)) return new GraceVerdict(Rule.GRACE, byGrace);
        if (byDeclaration <= byFailoverGrace) return new GraceVerdict(Rule.DECLARED_FAILOVER, byDeclaration);
        return new GraceVerdict(Rule.FAILOVER_GRACE, byFailoverGrace);
    }

    /** How long a source may go on sending without catching up, while some node can't vouch for it. */
    private static long idleLimitMillis(Source source, long lagMillis, long nowAt) {
        boolean declares = source.declaration.millis() > 0;
        long grace = source.stream.graceMillis();
        long declaredWait = source.declaredWaitMillis(nowAt);
        // It has never been near the present, so its clock is slow.
        if (declares && source.lag.errorMillis() > declaredWait) return declaredWait;
        if (!declares && source.lag.errorMillis() > grace) return source.longWaitMillis(nowAt);
        // It may be losing its failover time with every batch, at a failed node that it goes back to.
        long failoverLag = declares ? declaredWait : grace + Ingest.MOST_FAILOVER_MILLIS;
        if (lagMillis <= failoverLag + source.spans.expectedMillis()) return GracePeriod.longestMillis(source, nowAt);
        return source.longWaitMillis(nowAt);
    }

    private static int countFailed(@Nullable Evidence[] members) {
        int failed = 0;
        for (Evidence member : members) if (member != null && member.standing() == Standing.FAILED) failed++;
        return failed;
    }

    /** The time that remains until so many of the nodes have none left. */
    private static long until(int count, @Nullable Evidence[] nodes, ToLongFunction<Evidence> remainingMillis) {
        long[] remaining = new long[nodes.length];
        for (int node = 0; node < nodes.length; node++)
            remaining[node] = nodes[node] instanceof Evidence evidence ? remainingMillis.applyAsLong(evidence) : UNMET;
        Arrays.sort(remaining);
        return remaining[count - 1];
    }
}
