package dev.braid.ingest.closing;

import dev.braid.ingest.closing.Evidence.Fault;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The rule that will first let the trio give up on a source, and the least time until then. */
record GraceVerdict(Rule rule, long remainingMillis) {
    private static final long UNMET = Long.MAX_VALUE;

    /**
     * Weighs the members' evidence.
     *
     * @param evidence by member, and null from one that hasn't answered
     * @param usedMembers those that the source may have sent its next batch to, as the asker knows, one bit each
     */
    static GraceVerdict of(Source source, @Nullable Evidence[] evidence, int usedMembers) {
        long grace = source.stream.graceMillis();
        long failover = grace + source.bindingFailoverMillis();
        boolean declared = source.failoverMillis > 0;

        // What two members were shut out by has most likely struck the third too, even if it was too slow to notice.
        long byGrace = anyTwo(evidence, each -> each.fault() == Fault.SHUT_OUT ? UNMET : grace - each.silentMillis());
        for (int member = 0; member < evidence.length; member++) {
            Evidence each = evidence[member];
            if (declared || (usedMembers & 1 << member) != 0 || (each != null && each.used()))
                byGrace = each == null || each.fault() != Fault.NONE
                        ? UNMET
                        : Math.max(byGrace, grace - each.silentMillis());
        }
        long byDeclaration = declared ? byDeclaration(evidence, failover, source.roams()) : UNMET;
        long byFailoverGrace = anyTwo(
                evidence,
                each -> Math.max(
                        source.stream.failoverGraceMillis() - each.idleMillis(), failover - each.silentMillis()));

        long least = Math.min(byGrace, Math.min(byDeclaration, byFailoverGrace));
        Rule rule =
                least == byGrace ? Rule.GRACE : least == byDeclaration ? Rule.DECLARED_FAILOVER : Rule.FAILOVER_GRACE;
        return new GraceVerdict(rule, least);
    }

    /**
     * A batch that was offered to two members has been seen by one of any two. If it may have been offered to forwarders,
     * each member speaks for those too, and the one node that may have failed is a member or a forwarder, not one of each.
     */
    private static long byDeclaration(@Nullable Evidence[] evidence, long failoverMillis, boolean roams) {
        long[] remaining =
                sorted(evidence, each -> each.fault() == Fault.SHUT_OUT ? UNMET : failoverMillis - each.silentMillis());
        if (!roams) return remaining[1];
        return Math.min(
                remaining[2],
                anyTwo(evidence, each -> each.fault() == Fault.NONE ? failoverMillis - each.silentMillis() : UNMET));
    }

    /** The time that remains until two members have none left. */
    private static long anyTwo(@Nullable Evidence[] evidence, ToLongFunction<Evidence> remainingMillis) {
        return sorted(evidence, remainingMillis)[1];
    }

    private static long[] sorted(@Nullable Evidence[] evidence, ToLongFunction<Evidence> remainingMillis) {
        long[] remaining = new long[evidence.length];
        for (int member = 0; member < evidence.length; member++) {
            Evidence each = evidence[member];
            remaining[member] = each == null ? UNMET : remainingMillis.applyAsLong(each);
        }
        Arrays.sort(remaining);
        return remaining;
    }
}
