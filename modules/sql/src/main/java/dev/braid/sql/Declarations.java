package dev.braid.sql;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.sql.algebra.Budget;
import dev.braid.sql.algebra.Costs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Optimizer;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.algebra.TimeBounds;
import dev.braid.sql.algebra.TooLargeException;
import dev.braid.sql.bind.JavaFunction;
import dev.braid.sql.bind.Namespace;
import dev.braid.sql.bind.QueryBinder;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.script.RankingMode;
import dev.braid.sql.script.Statement;
import dev.braid.sql.script.StreamSyntax;
import dev.braid.sql.stage.Stager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the statements so far have declared. */
final class Declarations {
    private final Budget budget = new Budget();

    /** Only one of a query's two plans is stored. */
    private final Budget formerBudget = new Budget();

    private final Namespace names;
    private final Map<String, Statement> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, StreamDefinition> streams = new TreeMap<>();
    private final Set<String> queries = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final long startMillis;

    Declarations(boolean ofEarlierRelease, long startMillis) {
        this.startMillis = startMillis;
        names = new Namespace(ofEarlierRelease);
    }

    /** Declares something new, or the same again. */
    Planner.Declaration add(Statement statement) {
        // Decoding leaves this for each letter of another encoding, and a text with one would match no row.
        if (statement.sql().contains("\uFFFD"))
            throw statement.at().refuse("this statement is not UTF-8 text; save the script as UTF-8");
        if (statement.body() instanceof Statement.Query) {
            if (!queries.add(statement.name()))
                throw statement.at().refuse("this script already has a query " + statement.name());
        } else if (!(statement.body() instanceof Statement.Alteration)
                && byName.get(statement.name()) instanceof Statement old) {
            checkReplacement(old, statement);
            // Declaring a stream again leaves it the columns that it has gained since, and a view what it was bound to.
            if (streams.get(old.name()) instanceof StreamDefinition stream)
                return new Planner.DeclaredStream(old.name(), statement.sql(), stream);
            if (!statement.replace()) return new Planner.DeclaredName(old.name(), statement.sql(), false);
        }
        return restore(statement);
    }

    /** A stored definition that can't be bound keeps its name, lest an older one be used in its place. */
    void hide(Statement statement) {
        if (statement.body() instanceof Statement.Stream || statement.body() instanceof Statement.Alteration) return;
        names.relations().remove(statement.name());
        names.functions().remove(statement.name());
        byName.put(statement.name(), statement);
    }

    private static void checkReplacement(Statement old, Statement next) {
        if (!old.name().equals(next.name())
                || old.body().getClass() != next.body().getClass())
            throw next.at().refuse("the name " + old.name() + " is taken");
        if (old.sql().equals(next.sql()) || old.body().equals(next.body())) return;
        if (old.body() instanceof Statement.Stream)
            throw next.at()
                    .refuse("the stream " + old.name()
                            + " exists, and its saved rows fix its definition; to add a column, write ALTER STREAM "
                            + old.name() + " ADD COLUMN, and to change an option, SET");
        if (!next.replace()) throw next.at().refuse(old.name() + " exists; to change it, write CREATE OR REPLACE");
    }

    /** Declares something whether or not its name is taken. */
    Planner.Declaration restore(Statement statement) {
        try {
            Planner.Declaration declaration = budget.statement(() -> declare(statement));
            if (!(declaration instanceof Planner.DeclaredQuery || statement.body() instanceof Statement.Alteration))
                byName.put(statement.name(), statement);
            return declaration;
        } catch (SqlException e) {
            throw e.line() > 0
                    ? e
                    : statement.at().refuse(String.valueOf(e.getMessage()).replaceFirst("^.*?: ", ""));
        } catch (TooLargeException e) {
            throw statement.at().refuse(String.valueOf(e.getMessage()));
        } catch (StackOverflowError _) {
            throw statement.at().refuse("this is nested too deeply; divide it into views, or use IN for a list of ORs");
        } catch (RuntimeException | AssertionError | LinkageError e) {
            // Calcite meets some constructs that it doesn't support with an assertion, or with a library that is left
            // out.
            throw (SqlException)
                    statement.at().refuse("this can't be planned: " + e).initCause(e);
        }
    }

    private Planner.Declaration declare(Statement statement) {
        String name = statement.name();
        switch (statement.body()) {
            case Statement.Stream(var stream) -> {
                return declareStream(statement, stream);
            }
            case Statement.AddedColumn(var field) -> {
                return declareStream(statement, widened(statement, field));
            }
            case Statement.Waits waits -> {
                return declareStream(statement, waits.applyTo(altered(statement)));
            }
            case Statement.Query(var options, RankingMode rankingMode, var select) -> {
                Relation query = bind(select);
                QueryPlan plan = plan(query, Optimizer.optimize(query.rel()), select, rankingMode)
                        .with(options);
                QueryPlan formerPlan =
                        formerBudget.statement(() -> Optimizer.optimizeAsFormerly(query.rel()) instanceof Rel rel
                                ? plan(query, rel, select, rankingMode).with(options)
                                : plan);
                boolean hidesText =
                        query.rel().types().stream().skip(plan.output().size()).anyMatch(Type.VARCHAR::equals);
                return new Planner.DeclaredQuery(
                        name,
                        statement.sql(),
                        hidesText ? plan.weighingShownColumns() : plan,
                        formerPlan,
                        statement.replace());
            }
            case Statement.View(var select) -> {
                Relation view = bind(select).unordered();
                // A mistake is reported now, while its position is one in the script at hand.
                Costs.check(Optimizer.optimize(view.rel()));
                names.relations().put(name, view);
            }
            case Statement.Table(var schema, var values) ->
                names.relations().put(name, QueryBinder.table(schema, values));
            case Statement.Function(String className, String method) -> {
                if (JavaFunction.isBuiltIn(name)) throw statement.at().refuse(name + " is a built-in function");
                names.functions().put(name, JavaFunction.find(className, method, statement.at()));
            }
        }
        return new Planner.DeclaredName(name, statement.sql(), statement.replace());
    }

    private Planner.Declaration declareStream(Statement statement, StreamDefinition stream) {
        String name = stream.name();
        streams.put(name, stream);
        List<String> columns =
                Lists.concat(Lists.map(stream.schema().fields(), Field::name), StreamDefinition.IMPLICIT_COLUMNS);
        names.relations().put(name, new Relation(new Rel.Scan(name, stream.schema()), columns));
        return new Planner.DeclaredStream(name, statement.sql(), stream);
    }

    private StreamDefinition altered(Statement statement) {
        StreamDefinition stream = streams.get(statement.name());
        if (stream == null) throw statement.at().refuse("no stream is named " + statement.name());
        return stream;
    }

    private StreamDefinition widened(Statement statement, Field added) {
        StreamDefinition stream = altered(statement);
        List<Field> fields = stream.schema().fields();
        if (fields.contains(added)) return stream;
        if (fields.stream().anyMatch(field -> field.name().equalsIgnoreCase(added.name())))
            throw statement.at().refuse(stream.name() + " already has a column " + added.name());
        if (fields.size() == StreamSyntax.MAX_COLUMNS)
            throw statement.at().refuse("at most " + StreamSyntax.MAX_COLUMNS + " columns are allowed");
        return stream.with(new Schema(Lists.concat(fields, List.of(added))));
    }

    private Relation bind(Statement.Select select) {
        Relation relation = QueryBinder.bind(select, names);
        var columns = new ArrayList<String>();
        var seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : relation.names()) {
            columns.add(name.startsWith("EXPR$") ? "column" + (columns.size() + 1) : name);
            if (!seen.add(columns.getLast()))
                throw select.at().refuse("two columns are called " + name + "; rename one with AS");
        }
        return new Relation(relation.rel(), columns, relation.order());
    }

    private QueryPlan plan(Relation query, Rel rel, Statement.Select select, RankingMode rankingMode) {
        if (RelLineage.streams(rel).isEmpty()) throw select.at().refuse("a query must read a stream");
        Costs.check(rel);
        TimeBounds.check(query.rel(), select.at(), startMillis);
        List<Field> fields = Lists.map(
                Lists.upTo(query.names().size()),
                i -> new Field(query.names().get(i), rel.types().get(i), true));
        return Stager.plan(rel, new Schema(fields), query.order(), rankingMode);
    }
}
