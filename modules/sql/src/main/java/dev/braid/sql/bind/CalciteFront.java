package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.TooLargeException;
import dev.braid.sql.script.AsOfSyntax;
import dev.braid.sql.script.Position;
import dev.braid.sql.script.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.CalciteConnectionConfigImpl;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlValidator;

/**
 * Calcite's parser and validator, which resolve names, expand stars and check grouping. Its converter is left out: it
 * would simplify by its own rules for nulls and overflow, which aren't the engine's.
 */
final class CalciteFront {
    private static final SqlConformance DIALECT = new SqlDelegatingConformance(SqlConformanceEnum.DEFAULT) {
        @Override
        public boolean isGroupByAlias() {
            return true;
        }

        @Override
        public boolean isGroupByOrdinal() {
            return true;
        }

        @Override
        public boolean isHavingAlias() {
            return true;
        }

        @Override
        public boolean isBangEqualAllowed() {
            return true;
        }

        @Override
        public boolean isPercentRemainderAllowed() {
            return true;
        }

        @Override
        public boolean allowPluralTimeUnits() {
            return true;
        }

        @Override
        public boolean allowExtendedTrim() {
            return true;
        }
    };

    private static final SqlParser.Config PARSER = SqlParser.config()
            .withUnquotedCasing(Casing.UNCHANGED)
            .withCaseSensitive(false)
            .withConformance(DIALECT);

    private static final SqlValidator.Config VALIDATOR = SqlValidator.Config.DEFAULT
            .withConformance(DIALECT)
            .withIdentifierExpansion(true)
            .withCallRewrite(false)
            .withTypeCoercionEnabled(false);

    /** A chain of operators is as deep as it is long, and every later step recurses over it. */
    private static final int MAX_DEPTH = 100;

    /** {@code CASE x WHEN} repeats its x for each WHEN, so a tree can be far larger than its text. */
    private static final int MAX_TERMS = 100_000;

    private CalciteFront() {}

    static SqlNode parse(Statement.Select select) {
        // Blanks stand for the text before, so that Calcite's positions are the script's.
        String text =
                "\n".repeat(select.at().line() - 1) + " ".repeat(select.at().column() - 1) + select.text();
        try {
            AsOfSyntax asOf = AsOfSyntax.of(text);
            SqlNode parsed = SqlParser.create(asOf.text(), PARSER).parseQuery();
            if (!parsed.isA(SqlKind.QUERY)) throw select.at().refuse("expected a SELECT");
            termsLeft(parsed, MAX_DEPTH, MAX_TERMS);
            AsOfBinder.mark(parsed, asOf.joins());
            return parsed;
        } catch (SqlParseException e) {
            SqlParserPos pos = e.getPos();
            throw (pos == null ? select.at() : new Position(pos.getLineNum(), pos.getColumnNum())).refuse(reason(e));
        }
    }

    private static int termsLeft(SqlNode node, int levels, int terms) {
        if (terms == 0)
            throw new TooLargeException(
                    "with the x of each CASE x WHEN repeated, this has over " + MAX_TERMS + " terms");
        if (levels == 0)
            throw SqlNodes.refuse(node, "this is nested too deeply; use views, or IN for a long list of ORs");
        int left = terms - 1;
        for (SqlNode part : SqlNodes.parts(node)) left = termsLeft(part, levels - 1, left);
        return left;
    }

    private static String reason(SqlParseException e) {
        String first = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
        if (first.startsWith("Lexical error")) return "this character can't stand outside quotes";
        return first.replaceFirst(" (?:near|at) line [0-9]+, column [0-9]+\\.?", "")
                .replaceFirst("^Non-query expression encountered.*", "expected a SELECT")
                .replaceFirst("^Query expression encountered.*", "a SELECT here needs parentheses around it")
                .replaceFirst("^Encountered \"<EOF>\"", "the statement ends too soon")
                .replaceFirst(
                        "^Encountered (\".*\")$", "unexpected $1; a reserved word needs double quotes to be a name");
    }

    static SqlNode validate(SqlNode query, Namespace names) {
        var types = new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT);
        var connection = new CalciteConnectionConfigImpl(new Properties())
                .set(CalciteConnectionProperty.CASE_SENSITIVE, "false");
        var catalog = new CalciteCatalogReader(schema(names), List.of(), types, connection);
        var operators = new CalciteOperators(names);
        operators.prepare(query);
        FromSyntax.mend(query);
        try {
            return new ColumnsFirstValidator(operators, catalog, types, VALIDATOR).validate(query);
        } catch (CalciteContextException e) {
            String reason =
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
            throw new Position(e.getPosLine(), e.getPosColumn())
                    .refuse(reason.replace("<ANY>", "<INET>").replace('\n', ' '));
        } catch (CalciteException e) {
            throw SqlNodes.refuse(query, String.valueOf(e.getMessage()));
        }
    }

    private static CalciteSchema schema(Namespace names) {
        CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
        Typing.NAMED.forEach((name, type) -> schema.add(name, (RelDataTypeFactory factory) -> type(factory, type)));
        names.relations()
                .forEach((name, relation) -> schema.add(name, new AbstractTable() {
                    @Override
                    public RelDataType getRowType(RelDataTypeFactory factory) {
                        return factory.createStructType(
                                Lists.map(relation.rel().types(), type -> type(factory, type)), relation.names());
                    }
                }));
        return schema;
    }

    /** Calcite lets its type ANY go anywhere, which leaves addresses for {@link Typing} to check. */
    static RelDataType type(RelDataTypeFactory factory, Type type) {
        RelDataType plain = switch (type.kind()) {
            case BOOLEAN, BIGINT, DOUBLE, VARCHAR ->
                factory.createSqlType(SqlTypeName.valueOf(type.kind().name()));
            case DECIMAL -> factory.createSqlType(SqlTypeName.DECIMAL, 18, type.scale());
            case TIMESTAMP -> factory.createSqlType(SqlTypeName.TIMESTAMP, 3);
            case INET, CIDR -> factory.createSqlType(SqlTypeName.ANY);
        };
        return factory.createTypeWithNullability(plain, true);
    }
}
