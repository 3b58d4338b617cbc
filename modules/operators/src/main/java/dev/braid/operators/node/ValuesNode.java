package dev.braid.operators.node;

import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;

/** Emits the same rows in every window. */
public final class ValuesNode extends OperatorNode {
    private final Chunk rows;

    public ValuesNode(Operator.Values values) {
        rows = new Chunk(Chunk.blankColumns(values.types()), values.rows().size());
        for (int c = 0; c < rows.width(); c++) {
            Vector column = rows.column(c).reserve(rows.size());
            for (int row = 0; row < rows.size(); row++) {
                String text = values.rows().get(row).get(c).text();
                Boxes.set(column, row, ExprAnalysis.valueOf(new Expr.Literal(text, column.type())));
            }
        }
    }

    public void sendTo(Sink sink) {
        new Selector().send(rows, Chunk.everyRow(rows.size()), rows.size(), sink);
    }

    @Override
    public void finish() {
        sendTo(this);
    }
}
