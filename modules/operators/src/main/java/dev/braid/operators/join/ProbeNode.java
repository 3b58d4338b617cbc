package dev.braid.operators.join;

import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;

/** The left side of a join. Its rows pass straight through once the right side is ready, and wait until then. */
abstract class ProbeNode extends OperatorNode {
    final Matcher matcher;
    private final RowStore waiting;
    private final Selector selector = new Selector();
    private long absorbedWeight;

    ProbeNode(Shape left, Matcher matcher) {
        this.matcher = matcher;
        waiting = new RowStore(left.blankColumns());
        leadsToProbe = true;
    }

    abstract void probe(Chunk left);

    @Override
    public final void push(Chunk chunk) {
        if (matcher.ready()) probe(chunk);
        else {
            waiting.append(chunk);
            checkWeight();
        }
    }

    @Override
    public void finish() {
        selector.send(waiting.rows(), Chunk.everyRow(waiting.size()), waiting.size(), this::probe);
    }

    @Override
    public final void absorb(OperatorNode same) {
        var other = (ProbeNode) same;
        absorbedWeight += other.waiting.weight();
        checkWeight();
        matcher.absorb(other.matcher);
    }

    @Override
    public void anticipate() {
        matcher.anticipate();
    }

    @Override
    public void advance() {
        waiting.clear();
        absorbedWeight = 0;
        matcher.advance();
    }

    @Override
    public long workingBytes() {
        return waiting.bytes();
    }

    private void checkWeight() {
        Limits.checkTable(waiting.weight() + absorbedWeight, "the left side of a join");
    }
}
