package dev.braid.sql;

import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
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
import dev.braid.sql.script.Script;
import dev.braid.sql.script.Statement;
import dev.braid.sql.script.StreamSyntax;
import dev.braid.sql.stage.Stager;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the statements so far have declared. */
final class Declarations {
    private final Budget budget = new Budget();
    private final QueryPlans queryPlans = new QueryPlans();
    private final Namespace names;
    private final ReadableQueries readable;
    private final Map<String, Statement> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, StreamDefinition> streams = new TreeMap<>();
    private final Map<String, TableDefinition> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> changedTables = new HashSet<>();
    private final Set<String> queries = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final long startMillis;
    private final Predicate<Planner.DeclaredQuery> exists;
    private int conditions;

    Declarations(Map<String, Planner.Results> queries, boolean ofEarlierRelease) {
        this(queries, ofEarlierRelease, TimeBounds.ANY_START, _ -> true);
    }

    /** See {@link Planner#planStartingAt}. */
    Declarations(
            Map<String, Planner.Results> queries,
            boolean ofEarlierRelease,
            long startMillis,
            Predicate<Planner.DeclaredQuery> exists) {
        readable = new ReadableQueries(queries);
        this.exists = exists;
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
        } else if (isDefinition(statement) && byName.get(statement.name()) instanceof Statement old) {
            checkReplacement(old, statement);
            // Declaring a stream again leaves it the columns that it has gained since, and a view what it was bound to.
            if (streams.get(old.name()) instanceof StreamDefinition stream)
                return new Planner.DeclaredStream(old.name(), statement.sql(), stream);
            if (tables.get(old.name()) instanceof TableDefinition table)
                return new Planner.DeclaredTable(old.name(), statement.sql(), table);
            if (!statement.replace()) return new Planner.DeclaredName(old.name(), statement.sql(), false);
        }
        boolean isNewFunction = statement.body() instanceof Statement.Function && !byName.containsKey(statement.name());
        if (isNewFunction && !names.ofEarlierRelease() && JavaFunction.isBuiltIn(statement.name()))
            throw statement.at().refuse(statement.name() + " is a built-in function");
        return restore(statement);
    }

    /** A stored definition that can't be bound keeps its name, lest an older one be used in its place. */
    void hide(Statement statement) {
        if (statement.body() instanceof Statement.Stream || statement.body() instanceof Statement.Alteration) return;
        names.relations().remove(statement.name());
        names.functions().remove(statement.name());
        byName.put(statement.name(), statement);
    }

    private static boolean isDefinition(Statement statement) {
        return switch (statement.body()) {
            case Statement.Stream _,
                    Statement.View _,
                    Statement.Table _,
                    Statement.KeyedTable _,
                    Statement.Function _ -> true;
            case Statement.Query _, Statement.Alteration _, Statement.Change _, Statement.Drop _ -> false;
        };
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
        if (old.body() instanceof Statement.KeyedTable)
            throw next.at()
                    .refuse("the table " + old.name()
                            + " exists with other columns or options; DROP it first, which deletes its rows");
        if (!next.replace()) throw next.at().refuse(old.name() + " exists; to change it, write CREATE OR REPLACE");
    }

    /** Declares something whether or not its name is taken. */
    Planner.Declaration restore(Statement statement) {
        try {
            Planner.Declaration declaration = budget.statement(() -> declare(statement));
            if (isDefinition(statement)) byName.put(statement.name(), statement);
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
            case Statement.StreamOptions options -> {
                return declareStream(statement, options.applyTo(altered(statement)));
            }
            case Statement.Query(var asked, RankingMode rankingMode, var select) -> {
                Relation query = bind(select);
                QueryOptions options = readable.optionsOf(query.rel(), asked, statement)
                        .withTenantColumn(tenantColumn(asked.tenantColumn(), query, statement));
                Planner.DeclaredQuery declared = queryPlans
                        .declare(
                                statement,
                                query,
                                rel -> plan(query, rel, select, rankingMode).with(options))
                        .reading(readable.seenBy(query.rel()));
                if (!exists.test(declared)) TimeBounds.check(query.rel(), select.at(), startMillis);
                readable.add(declared);
                return declared;
            }
            case Statement.View(var select) -> {
                Relation view = bind(select).unordered();
                ReadableQueries.checkView(view.rel(), statement);
                // A mistake is reported now, while its position is one in the script at hand.
                Costs.check(Optimizer.optimize(view.rel()));
                names.relations().put(name, view);
            }
            case Statement.Table(var schema, var values) ->
                names.relations().put(name, QueryBinder.table(schema, values));
            case Statement.KeyedTable(Schema columns, List<Integer> key, var tenantColumn, var access) -> {
                Relation rows = KeyedTables.withOrder(name, columns, key);
                QueryOptions options =
                        QueryOptions.DEFAULT.withTenantColumn(tenantColumn(tenantColumn, rows, statement));
                var table =
                        new TableDefinition(name, columns, key, selection(rows).with(options), access);
                tables.put(name, table);
                names.relations().put(name, KeyedTables.relation(name, columns, key));
                return new Planner.DeclaredTable(name, statement.sql(), table);
            }
            case Statement.Change change -> {
                TableDefinition table = tableOf(statement);
                changedTables.add(table.name());
                return new Planner.DeclaredChange(table.name(), statement.sql(), table, planned(change, table));
            }
            case Statement.Drop drop -> {
                return drop(statement, drop);
            }
            case Statement.Function(String className, String method) -> {
                names.functions().put(name, JavaFunction.find(className, method, statement.at()));
            }
        }
        return new Planner.DeclaredName(name, statement.sql(), statement.replace());
    }

    /** Equal for two bindings of a query only if they read the same columns to the same end. */
    Relation meaningOf(Statement.Query query) {
        return budget.statement(() -> {
            Relation bound = bind(query.select());
            return new Relation(Optimizer.withUsedColumns(bound.rel()), bound.names(), bound.order());
        });
    }

    /** As the relation spells it. */
    private static @Nullable String tenantColumn(@Nullable String asked, Relation relation, Statement statement) {
        if (asked == null) return null;
        for (int column = 0; column < relation.names().size(); column++) {
            if (!relation.names().get(column).equalsIgnoreCase(asked)) continue;
            Type type = relation.rel().types().get(column);
            if (!type.equals(Type.VARCHAR))
                throw statement.at().refuse("the tenant_column must be text, and " + asked + " is " + type);
            return relation.names().get(column);
        }
        throw statement.at().refuse(statement.name() + " has no column " + asked + " to be its tenant_column");
    }

    private TableDefinition tableOf(Statement change) {
        if (tables.get(change.name()) instanceof TableDefinition table) return table;
        throw change.at()
                .refuse(
                        byName.containsKey(change.name())
                                ? change.name() + " is no table with a PRIMARY KEY, so statements can't change its rows"
                                : "no table is named " + change.name());
    }

    private TableChange planned(Statement.Change change, TableDefinition table) {
        return switch (change) {
            case Statement.Insert insert -> new TableChange.Insert(KeyedTables.rows(insert, table.columns()));
            case Statement.Delete(var rows, var equalities) ->
                KeyedTables.key(equalities, table) instanceof Rows key
                        ? new TableChange.DeleteKey(key)
                        : new TableChange.Delete(rows == null ? table.plan() : selection(rows, table));
        };
    }

    private QueryPlan selection(Statement.Select select, TableDefinition table) {
        Script.checkCount(++conditions, select.at());
        Relation rows = QueryBinder.bind(
                select, names.with(table.name(), KeyedTables.withOrder(table.name(), table.columns(), table.key())));
        if (!RelLineage.streams(rows.rel()).equals(Set.of(TableDefinition.streamOf(table.name()))))
            throw select.at().refuse("a DELETE can read only its own table, and fixed ones");
        QueryPlan plan = selection(rows);
        if (plan.stages().stream().anyMatch(stage -> stage.historyWindows() > 0))
            throw select.at().refuse("a DELETE sees only the table's present rows, so it can have no window");
        return plan;
    }

    private static QueryPlan selection(Relation rows) {
        Rel rel = Optimizer.optimize(rows.rel());
        Costs.check(rel);
        List<Field> fields = Lists.map(
                Lists.upTo(rows.names().size()),
                i -> new Field(rows.names().get(i), rel.types().get(i), true));
        return Stager.plan(rel, new Schema(fields), List.of(), RankingMode.OFF);
    }

    /** Whether something uses it is for the catalog to say. */
    private Planner.Declaration drop(Statement statement, Statement.Drop drop) {
        String wanted = drop.kind().toLowerCase(Locale.ROOT);
        Statement old = byName.get(statement.name());
        if (old == null && drop.ifExists()) return new Planner.Dropped(statement.name(), statement.sql());
        if (old == null) throw statement.at().refuse("no " + wanted + " is named " + statement.name());

        String kind = switch (old.body()) {
            case Statement.Stream _ -> "stream";
            case Statement.View _ -> "view";
            case Statement.Function _ -> "function";
            default -> "table";
        };
        if (!kind.equals(wanted)) throw statement.at().refuse(old.name() + " is a " + kind + ", not a " + wanted);
        if (changedTables.contains(old.name()))
            throw statement.at().refuse("this script changes " + old.name() + " before it drops it");

        for (Map<String, ?> declared : List.of(byName, streams, tables, names.relations(), names.functions()))
            declared.remove(old.name());
        return new Planner.Dropped(old.name(), statement.sql());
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
        Relation relation = QueryBinder.bind(select, readable.addedTo(names, byName::containsKey));
        var columns = new ArrayList<String>();
        var seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : relation.names()) {
            columns.add(name.startsWith("EXPR$") ? "column" + (columns.size() + 1) : name);
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(name))
                throw select.at().refuse("a column's name has half of a surrogate pair");
            if (!seen.add(columns.getLast()))
                throw select.at().refuse("two columns are called " + name + "; rename one with AS");
        }
        return new Relation(relation.rel(), columns, relation.order());
    }

    private QueryPlan plan(Relation query, Rel rel, Statement.Select select, RankingMode rankingMode) {
        if (RelLineage.streams(rel).isEmpty())
            throw select.at().refuse("a query must read a stream, or a table with a primary key");
        Costs.check(rel);
        TimeBounds.check(query.rel(), select.at(), TimeBounds.ANY_START);
        List<Field> fields = Lists.map(
                Lists.upTo(query.names().size()),
                i -> new Field(query.names().get(i), rel.types().get(i), true));
        return Stager.plan(rel, new Schema(fields), query.order(), rankingMode);
    }
}
