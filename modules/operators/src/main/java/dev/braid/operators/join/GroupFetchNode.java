package dev.braid.operators.join;

import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.Node;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;

/** A semi-join of groups on all their keys. It looks the right side's keys up, so the other groups are never read. */
public final class GroupFetchNode extends Node {
    private final GroupNode groups;
    private final IndexNode wanted;

    public GroupFetchNode(GroupNode groups, IndexNode wanted) {
        this.groups = groups;
        this.wanted = wanted;
        sources = new Node[] {groups, wanted};
    }

    @Override
    public void finish() {
        KeyTable keys = wanted.keys();
        for (int from = 0; from < keys.size(); from += Chunk.ROWS)
            emit(groups.find(keys.fetchRange(from, Math.min(Chunk.ROWS, keys.size() - from))));
    }
}
