package dev.braid.sql;

import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.script.Outlines;
import dev.braid.sql.script.Script;
import dev.braid.sql.script.Statement;
import java.util.List;

/** Plans SQL scripts. Calcite is loaded when the first {@code SELECT} is met. */
public final class SqlPlanner implements Planner {
    @Override
    public List<Outline> outline(String script) {
        return Outlines.of(script);
    }

    @Override
    public List<Declaration> plan(List<String> earlier, String script) {
        List<Statement> statements = Script.parse(script);
        var declarations = new Declarations();
        for (String text : earlier)
            for (Statement statement : Script.parse(text))
                try {
                    declarations.restore(statement);
                } catch (SqlException _) {
                    // A function whose class this node lacks stops only the statements that use it.
                }
        return Lists.map(statements, declarations::add);
    }
}
