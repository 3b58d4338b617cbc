package dev.braid.sql.script;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.TableDefinition.TenantAccess;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the statements that declare and change tables. */
final class TableSyntax {
    private static final List<String> CLAUSES = List.of(
            "GROUP",
            "HAVING",
            "QUALIFY",
            "WINDOW",
            "ORDER",
            "LIMIT",
            "OFFSET",
            "FETCH",
            "UNION",
            "EXCEPT",
            "INTERSECT",
            "RETURNING");
    private static final Pattern NUMBER = Pattern.compile("([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][+-]?[0-9]{1,3})?");

    private TableSyntax() {}

    /** A table has a primary key, or else fixed rows. */
    static Statement.Body table(SqlTokens in, Supplier<Statement.Select> values) {
        var fields = new ArrayList<Field>();
        var key = new ArrayList<SqlToken>();
        var seen = new HashSet<String>();
        in.list(() -> {
            SqlToken first = in.peek();
            boolean isConstraint = first.is("PRIMARY") && in.peekSecond().is("KEY");
            if (!isConstraint) fields.add(StreamSyntax.column(in, false, seen));
            if (!in.peek().is("PRIMARY")) return first;

            if (!key.isEmpty())
                throw in.peek()
                        .at()
                        .refuse("a table has one primary key; for several columns write PRIMARY KEY (a, b)");
            in.take();
            in.expect("KEY");
            key.addAll(isConstraint ? in.list(() -> in.name("a column's name")) : List.of(first));
            return first;
        });

        if (key.isEmpty()) {
            if (in.peek().is("WITH")) throw in.peek().at().refuse("only a table with a PRIMARY KEY has options");
            if (in.peek().kind() == SqlToken.Kind.END)
                throw in.peek().at().refuse("a table needs a PRIMARY KEY, or fixed rows after AS VALUES");
            return new Statement.Table(new Schema(List.copyOf(fields)), values.get());
        }
        var options = new Options(in);
        if (in.peek().is("AS")) throw in.peek().at().refuse("a table with a primary key gets its rows by INSERT");
        in.expectEnd();

        var indexes = new TreeSet<Integer>();
        for (SqlToken name : key) {
            int index = indexOf(fields, name.text(), name.at());
            if (!indexes.add(index)) throw name.at().refuse(name.text() + " is in the key twice");
            fields.set(
                    index, new Field(fields.get(index).name(), fields.get(index).type(), false));
        }
        for (Field field : fields)
            if (field.name().startsWith("#")) throw key.getFirst().at().refuse("a column's name can't begin with #");
        return new Statement.KeyedTable(
                new Schema(List.copyOf(fields)), List.copyOf(indexes), options.tenantColumn, options.tenantAccess);
    }

    /** Those of a table with a primary key. */
    private static final class Options {
        final Set<String> given = new HashSet<>();

        @Nullable
        String tenantColumn;

        TenantAccess tenantAccess = TenantAccess.CHANGE;

        Options(SqlTokens in) {
            Position at = in.peek().at();
            if (!in.skip("WITH")) return;
            in.list(() -> read(in));
            if (tenantColumn == null) throw at.refuse("tenant_access needs a tenant_column");
        }

        private String read(SqlTokens in) {
            SqlToken key = in.take();
            String name = key.text().toLowerCase(Locale.ROOT);
            if (!given.add(name)) throw key.at().refuse(name + " is given twice");
            in.expect("=");
            switch (name) {
                case "tenant_column" -> tenantColumn = QuerySyntax.columnName(in);
                case "tenant_access" ->
                    tenantAccess = QuerySyntax.oneOf(in, TenantAccess.values(), "'change' or 'read'");
                default ->
                    throw key.at()
                            .refuse("unknown option " + key.describe() + "; there are tenant_column and tenant_access");
            }
            return name;
        }
    }

    private static int indexOf(List<Field> fields, String name, Position at) {
        for (int index = 0; index < fields.size(); index++)
            if (fields.get(index).name().equalsIgnoreCase(name)) return index;
        throw at.refuse("the table has no column " + name);
    }

    /** What follows the table's name. */
    static Statement.Insert insert(SqlTokens in) {
        List<Statement.Word> columns = !in.peek().is("(")
                ? List.of()
                : in.list(() -> {
                    SqlToken name = in.name("a column's name");
                    return new Statement.Word(name.text(), name.at());
                });
        in.expect("VALUES");
        var rows = new ArrayList<List<Statement.Constant>>();
        do rows.add(in.list(() -> constant(in)));
        while (in.skip(","));
        if (in.peek().is("ON"))
            throw in.peek().at().refuse("leave this out: a row always replaces the one with its key");
        in.expectEnd();
        return new Statement.Insert(columns, rows);
    }

    private static Statement.Constant constant(SqlTokens in) {
        Position at = in.peek().at();
        if (Stream.of("TIMESTAMP", "INET", "CIDR").anyMatch(in.peek()::is)
                && in.peekSecond().kind() == SqlToken.Kind.STRING) in.take();

        Statement.Constant constant;
        if (in.peek().kind() == SqlToken.Kind.STRING)
            constant = new Statement.Constant(in.take().text(), true, at);
        else if (Stream.of("NULL", "TRUE", "FALSE").anyMatch(in.peek()::is))
            constant = new Statement.Constant(in.take().text().toLowerCase(Locale.ROOT), false, at);
        else constant = new Statement.Constant(number(in), false, at);

        if (in.peek().kind() == SqlToken.Kind.SIGN
                && !in.peek().is(",")
                && !in.peek().is(")")) throw notConstant(at);
        return constant;
    }

    /** The lexer cuts a number at its point and at its exponent's sign. */
    private static String number(SqlTokens in) {
        Position at = in.peek().at();
        boolean negative = in.skip("-");
        if (!negative) in.skip("+");

        var text = new StringBuilder();
        for (int end = in.peek().start();
                in.peek().start() == end && isPartOfNumber(in.peek());
                end = in.take().end()) text.append(in.peek().text());
        if (text.length() > 400 || !NUMBER.matcher(text).matches()) throw notConstant(at);
        var value = new BigDecimal(text.toString());
        return (negative ? value.negate() : value).toString();
    }

    private static boolean isPartOfNumber(SqlToken token) {
        return token.kind() == SqlToken.Kind.WORD || token.is(".") || token.is("+") || token.is("-");
    }

    private static SqlException notConstant(Position at) {
        return at.refuse("INSERT takes only constants: a number, 'text', TRUE, FALSE or NULL");
    }

    /** Reads what follows the table's name. See {@link Statement.Delete#equalities}. */
    static Map<String, Statement.Constant> equalities(String table, SqlTokens in) {
        var values = new HashMap<String, Statement.Constant>();
        try {
            in.expect("WHERE");
            do {
                if (in.peekSecond().is(".") && (!in.name("a table").text().equalsIgnoreCase(table) || !in.skip(".")))
                    return Map.of();
                String column = in.name("a column").text().toLowerCase(Locale.ROOT);
                in.expect("=");
                if (in.peekSecond().kind() == SqlToken.Kind.STRING || values.put(column, constant(in)) != null)
                    return Map.of();
            } while (in.skip("AND"));
            in.expectEnd();
            return values;
        } catch (SqlException _) {
            return Map.of();
        }
    }

    /** Checks what follows the table's name, and says whether there is a condition. */
    static boolean hasCondition(SqlTokens in) {
        if (in.skip("AS")
                || (in.peek().kind() == SqlToken.Kind.WORD && in.peekSecond().is("WHERE"))) in.name("an alias");
        if (in.peek().kind() == SqlToken.Kind.END) return false;
        in.expect("WHERE");

        int depth = 0;
        for (SqlToken token = in.take(); token.kind() != SqlToken.Kind.END; token = in.take()) {
            if (token.is("(")) depth++;
            if (token.is(")")) depth--;
            if (depth == 0 && CLAUSES.stream().anyMatch(token::is))
                throw token.at().refuse("DELETE takes only a WHERE; put a column of this name in double quotes");
        }
        return true;
    }
}
