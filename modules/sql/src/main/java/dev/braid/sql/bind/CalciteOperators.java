package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.sql.algebra.Lists;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperandCountRange;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.SqlWindowTableFunction;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlOperandMetadata;
import org.apache.calcite.sql.type.SqlOperandTypeInference;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.jspecify.annotations.Nullable;

/** Tells Calcite's validator of the functions that standard SQL lacks. Their arguments are checked afterwards. */
final class CalciteOperators implements SqlOperatorTable {
    private static final SqlOperatorTable STANDARD = SqlStdOperatorTable.instance();

    private final Map<String, SqlOperator> own = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    CalciteOperators(Namespace names) {
        Functions.BY_NAME.forEach((name, function) -> addScalar(name, function.result()));
        addScalar(Times.DATE_TRUNC, Type.TIMESTAMP);
        addScalar(JoinBinder.LONGEST_MATCH, Type.BOOLEAN);
        addScalar(
                TextArray.FUNCTION,
                call -> call.getTypeFactory()
                        .createArrayType(CalciteFront.type(call.getTypeFactory(), Type.VARCHAR), -1));
        // Calcite's own takes no doubles.
        own.put(
                "MOD",
                new SqlFunction(
                        "MOD",
                        SqlKind.MOD,
                        ReturnTypes.LEAST_RESTRICTIVE,
                        null,
                        OperandTypes.NUMERIC_NUMERIC,
                        SqlFunctionCategory.NUMERIC));
        for (String name : List.of("BOOL_AND", "BOOL_OR", "MEDIAN"))
            own.put(name, SqlBasicAggFunction.create(name, SqlKind.OTHER_FUNCTION, ReturnTypes.ARG0, OperandTypes.ANY));
        for (String name : Lists.concat(List.of("QUANTILE_DISC", "QUANTILE_CONT"), AggregateBinder.APPROXIMATE))
            own.put(
                    name,
                    SqlBasicAggFunction.create(name, SqlKind.OTHER_FUNCTION, ReturnTypes.ARG0, OperandTypes.ANY_ANY));
        WindowBinder.PARAMETERS.forEach((name, parameters) -> own.put(name, new TableFunction(name, parameters)));
        // Calcite's own takes no RANGE.
        own.put(
                OverBinder.LAG,
                SqlBasicAggFunction.create(
                        OverBinder.LAG, SqlKind.OTHER_FUNCTION, ReturnTypes.ARG0, OperandTypes.ONE_OR_MORE));
        own.put(AsOfBinder.MARK.getName(), AsOfBinder.MARK);
        names.functions().forEach((name, function) -> addScalar(name, function.result()));
    }

    /** Without a type, the result is like the first argument. */
    private void addScalar(String name, @Nullable Type result) {
        addScalar(
                name,
                call -> result != null || call.getOperandCount() == 0
                        ? CalciteFront.type(call.getTypeFactory(), Objects.requireNonNullElse(result, Type.BIGINT))
                        : call.getOperandType(0));
    }

    private void addScalar(String name, SqlReturnTypeInference type) {
        SqlOperandTypeInference nullsAreAny = (call, _, operandTypes) ->
                Arrays.fill(operandTypes, CalciteFront.type(call.getTypeFactory(), Type.INET));
        own.put(
                name,
                new SqlFunction(
                        name,
                        SqlKind.OTHER_FUNCTION,
                        type,
                        nullsAreAny,
                        OperandTypes.VARIADIC,
                        SqlFunctionCategory.SYSTEM));
    }

    /** Refuses unknown functions in our own words, and makes {@code CONTAINS} compare prefixes instead of periods. */
    void prepare(SqlNode node) {
        if (node instanceof SqlBasicCall call) {
            String name = SqlNodes.name(call);
            if (List.of("CONTAINS", Times.DATE_TRUNC, OverBinder.LAG).contains(name))
                call.setOperator(Objects.requireNonNull(own.get(name)));
            if (SqlNodes.is(call, SqlKind.OVER) && SqlNodes.is(call.operand(0), SqlKind.FILTER))
                throw SqlNodes.refuse(call, "with OVER, write CASE WHEN … THEN value END in place of FILTER");
            if (name.equals("%")) call.setOperator(Objects.requireNonNull(own.get("MOD")));
            if (SqlNodes.is(call, SqlKind.WITHIN_GROUP)) toQuantile(call);
            if (name.startsWith("PERCENTILE_"))
                throw SqlNodes.refuse(call, "write " + name + "(fraction) WITHIN GROUP (ORDER BY value)");
            Functions.checkDeterministic(name, call);
            if (call.getOperator() instanceof SqlUnresolvedFunction
                    && !own.containsKey(name)
                    && !Functions.isBuiltIn(name)) throw SqlNodes.refuse(call, "there is no function " + name);
        }
        SqlNodes.parts(node).forEach(this::prepare);
    }

    /** Calcite's validator fails on a percentile with a FILTER, so it is given the form with two plain arguments. */
    private void toQuantile(SqlBasicCall withinGroup) {
        SqlCall function = withinGroup.operand(0);
        List<SqlNode> order = SqlNodes.parts(withinGroup.operand(1));
        Functions.checkDeterministic(SqlNodes.name(function), function);
        SqlOperator quantile = own.get(SqlNodes.name(function).replace("PERCENTILE_", "QUANTILE_"));
        if (quantile == null
                || !SqlNodes.name(function).startsWith("PERCENTILE_")
                || function.operandCount() != 1
                || order.size() != 1)
            throw SqlNodes.refuse(
                    function, "write PERCENTILE_DISC or PERCENTILE_CONT(fraction) WITHIN GROUP (ORDER BY value)");
        Ordering by = Ordering.of(order.getFirst());
        if (by.descending())
            throw SqlNodes.refuse(order.getFirst(), "a percentile's order is ascending; subtract the fraction from 1");
        withinGroup.setOperator(quantile);
        withinGroup.setOperand(0, by.value());
        withinGroup.setOperand(1, function.operand(0));
    }

    @Override
    public void lookupOperatorOverloads(
            SqlIdentifier name,
            @Nullable SqlFunctionCategory category,
            SqlSyntax syntax,
            List<SqlOperator> found,
            SqlNameMatcher matcher) {
        SqlOperator operator = name.isSimple() && syntax == SqlSyntax.FUNCTION ? own.get(name.getSimple()) : null;
        if (operator != null) found.add(operator);
        else STANDARD.lookupOperatorOverloads(name, category, syntax, found, matcher);
    }

    @Override
    public List<SqlOperator> getOperatorList() {
        return Lists.concat(own.values(), STANDARD.getOperatorList());
    }

    /** Takes a table, descriptors of its columns, and intervals. */
    private static final class TableFunction extends SqlWindowTableFunction {
        TableFunction(String name, WindowBinder.Parameters parameters) {
            super(name, new Operands(parameters));
        }

        @Override
        public SqlReturnTypeInference getRowTypeInference() {
            return call -> {
                RelDataType rows = call.getOperandType(0);
                if (getName().equals(WindowBinder.LATEST)) return rows;
                RelDataType time = CalciteFront.type(call.getTypeFactory(), Type.TIMESTAMP);
                RelDataTypeFactory.Builder row = call.getTypeFactory().builder().addAll(rows.getFieldList());
                for (String bound : WindowBinder.BOUNDS) row.add(bound, time);
                return row.build();
            };
        }
    }

    private static final class Operands implements SqlOperandMetadata {
        private final WindowBinder.Parameters parameters;

        Operands(WindowBinder.Parameters parameters) {
            this.parameters = parameters;
        }

        @Override
        public List<RelDataType> paramTypes(RelDataTypeFactory factory) {
            return Collections.nCopies(paramNames().size(), factory.createSqlType(SqlTypeName.ANY));
        }

        @Override
        public List<String> paramNames() {
            return parameters.names();
        }

        @Override
        public boolean checkOperandTypes(SqlCallBinding call, boolean throwOnFailure) {
            if (call.getValidator().getValidatedNodeType(call.operand(0)).isStruct()) return true;
            if (throwOnFailure) throw call.newValidationSignatureError();
            return false;
        }

        @Override
        public SqlOperandCountRange getOperandCountRange() {
            return SqlOperandCountRanges.between(
                    parameters.required(), paramNames().size());
        }

        @Override
        public boolean isOptional(int index) {
            return index >= parameters.required();
        }

        @Override
        public String getAllowedSignatures(SqlOperator operator, String name) {
            return name + parameters.usage();
        }
    }
}
