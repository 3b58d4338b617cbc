package dev.braid.operators.join;

import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;

/** A semi-join of groups on all their keys. It looks the right side's keys up, so the other groups are never read. */
public final class GroupFetchNode extends OperatorNode {
    private final GroupNode groups;
    private final IndexNode wanted;
    private final int keepsAllUpTo;

    /** @param keepsAllUpTo as in {@link dev.braid.operators.plan.Operator.Join} */
    public GroupFetchNode(GroupNode groups, IndexNode wanted, int keepsAllUpTo) {
        this.groups = groups;
        this.wanted = wanted;
        this.keepsAllUpTo = keepsAllUpTo;
        sources = new OperatorNode[] {groups, wanted};
    }

    @Override
    public boolean needsOptionalSources() {
        return keepsAllUpTo > 0 && groups.size() > keepsAllUpTo;
    }

    @Override
    public void finish() {
        if (keepsAllUpTo > 0 && !needsOptionalSources()) {
            groups.sendAgain(this::emit);
            return;
        }
        KeyTable keys = wanted.keys();
        for (int from = 0; from < keys.size(); from += Chunk.ROWS)
            emit(groups.find(keys.fetchRange(from, Math.min(Chunk.ROWS, keys.size() - from))));
    }
}
