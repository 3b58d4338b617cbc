package dev.braid.sql;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.script.Position;
import dev.braid.sql.script.Statement;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Plans tables with a primary key, and the rows that statements give them. */
final class KeyedTables {
    private static final Pattern SQL_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d:\\d\\d[\\d:.]*))?(Z|[+-]\\d\\d(?::\\d\\d)?)?");

    private KeyedTables() {}

    /** Its rows, each followed by the {@link TableDefinition#ORDER} of the change that made it. */
    static Relation withOrder(String name, Schema columns, List<Integer> key) {
        var scan = new Rel.Scan(TableDefinition.streamOf(name), TableDefinition.changesOf(columns));
        Rel changes = Rel.Calc.project(
                scan,
                scan.columnRefs().subList(TableDefinition.NUMBER, scan.schema().size()));

        // Without the time, the number comes first.
        int first = TableDefinition.FIRST_COLUMN - TableDefinition.NUMBER;
        var latest = new Rel.Latest(changes, Lists.map(key, column -> first + column), 0, null);
        List<Expr> refs = latest.columnRefs();
        var rows = new Rel.Calc(
                latest,
                List.of(refs.get(TableDefinition.LIVE - TableDefinition.NUMBER)),
                Lists.concat(refs.subList(first, refs.size()), refs.subList(0, TableDefinition.ORDER.size())));
        return new Relation(rows, Lists.map(Lists.concat(columns.fields(), TableDefinition.ORDER), Field::name));
    }

    /** As queries see it. */
    static Relation relation(String name, Schema columns, List<Integer> key) {
        Relation all = withOrder(name, columns, key);
        return new Relation(
                Rel.Calc.project(all.rel(), all.rel().columnRefs().subList(0, columns.size())),
                all.names().subList(0, columns.size()));
    }

    static Rows rows(Statement.Insert insert, Schema columns) {
        List<Integer> given =
                insert.columns().isEmpty() ? Lists.upTo(columns.size()) : indexes(insert.columns(), columns);
        var rows = new Rows(columns);
        for (List<Statement.Constant> row : insert.rows()) {
            Position at = row.getFirst().at();
            if (row.size() != given.size())
                throw at.refuse("this row has " + row.size() + " values, and there are " + given.size() + " columns");

            for (int column = 0; column < columns.size(); column++) {
                int place = given.indexOf(column);
                append(
                        place < 0 ? new Statement.Constant("null", false, at) : row.get(place),
                        columns.field(column),
                        rows.column(column));
            }
        }
        return rows;
    }

    /** The one row that can have these values, if they are those of the whole key, and an INSERT reads each just as a comparison would. */
    static @Nullable Rows key(Map<String, Statement.Constant> values, TableDefinition table) {
        if (values.size() != table.key().size()) return null;
        var row = new Rows(table.columns());
        try {
            for (int column = 0; column < table.columns().size(); column++) {
                Field field = table.columns().field(column);
                Statement.Constant value = values.get(field.name().toLowerCase(Locale.ROOT));
                if (!table.key().contains(column)) row.column(column).addNull();
                else if (value != null && isExact(value, field.type())) append(value, field, row.column(column));
                else return null;
            }
            return row;
        } catch (SqlException _) {
            return null;
        }
    }

    private static boolean isExact(Statement.Constant value, Type type) {
        return switch (type.kind()) {
            case BIGINT -> !value.isQuoted() && value.text().matches("-?\\d+");
            case BOOLEAN -> !value.isQuoted();
            case VARCHAR -> value.isQuoted();
            case INET, CIDR -> value.isQuoted() && value.text().contains("/") == type.equals(Type.CIDR);
            case DECIMAL, DOUBLE, TIMESTAMP -> false;
        };
    }

    private static List<Integer> indexes(List<Statement.Word> names, Schema columns) {
        List<String> folded = Lists.map(columns.fields(), field -> field.name().toLowerCase(Locale.ROOT));
        var indexes = new ArrayList<Integer>();
        for (Statement.Word name : names) {
            int index = folded.indexOf(name.text().toLowerCase(Locale.ROOT));
            if (index < 0) throw name.at().refuse("the table has no column " + name.text());
            if (indexes.contains(index)) throw name.at().refuse(name.text() + " is named twice");
            indexes.add(index);
        }
        return indexes;
    }

    private static void append(Statement.Constant constant, Field field, Column column) {
        String text = field.type().equals(Type.TIMESTAMP) ? inIsoForm(constant.text()) : constant.text();
        String json = constant.isQuoted()
                ? '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"'
                : text;
        try {
            JsonRows.appendValue(json, field, column);
        } catch (MalformedException e) {
            throw constant.at().refuse(String.valueOf(e.getMessage()));
        }
    }

    private static String inIsoForm(String time) {
        Matcher parts = SQL_TIME.matcher(time);
        if (!parts.matches()) return time;
        return parts.group(1) + "T" + Objects.requireNonNullElse(parts.group(2), "00:00")
                + Objects.requireNonNullElse(parts.group(3), "Z");
    }
}
