package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Type;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each function on chosen values, both over columns and folded over constants. */
public class ScalarTest {
    private static final Chunk ONE_ROW = new Chunk(new Vector[0], 1);
    private static final String MOST = "9223372036854775807";
    private static final String LEAST = "-9223372036854775808";

    /** A value is a letter for its type, a colon, and its text or {@code null}. Digits are a decimal's scale. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "AND | b:true b:null | b:null",
                "AND | b:null b:false b:true | b:false",
                "AND | b:true b:true | b:true",
                "OR | b:null b:true | b:true",
                "OR | b:null b:false | b:null",
                "NOT | b:null | b:null",
                "IS_TRUE | b:null | b:false",
                "IS_NULL | t:null | b:true",
                "LESS | i:" + LEAST + " i:" + MOST + " | b:true",
                "GREATER | i:" + MOST + " 1:1.5 | b:true",
                "GREATER_OR_EQUAL | d:-2 d:-1 | b:false",
                "LESS_OR_EQUAL | d:1.5 2:1.50 | b:true",
                "LESS | t:\uffff t:😀 | b:true",
                "LESS | a:255.0.0.0 a:::1 | b:true",
                "EQUAL | 1:2.0 i:2 | b:true",
                "EQUAL | i:0 i:" + LEAST + " | b:false",
                "EQUAL | a:0.0.0.0 a::: | b:false",
                "NOT_EQUAL | i:1 i:null | b:null",
                "NOT_DISTINCT | i:null i:null | b:true",
                "NOT_DISTINCT | i:0 i:null | b:false",
                "IN | i:1 i:2 i:null | b:null",
                "IN | t:a t:null t:a | b:true",
                "CASE | b:null i:1 b:true i:2 i:3 | i:2",
                "CASE | b:true t:null t:x | t:null",
                "COALESCE | i:null 1:2.5 i:3 | 1:2.5",
                "GREATEST | i:-5 i:null i:-7 | i:-5",
                "LEAST | t:b t:a t:null | t:a",
                "ADD | i:" + MOST + " i:1 | i:null",
                "ADD | 2:0.25 i:1 | 2:1.25",
                "ADD | d:1e308 d:1e308 | d:null",
                "SUBTRACT | i:0 i:" + LEAST + " | i:null",
                "MULTIPLY | i:4294967296 i:2147483648 | i:null",
                "MULTIPLY | i:-4294967296 i:2147483648 | i:" + LEAST,
                "MULTIPLY | 2:0.25 1:0.5 | 2:0.13",
                "MULTIPLY | d:-1 d:0 | d:0.0",
                "DIVIDE | i:-7 i:2 | i:-3",
                "DIVIDE | i:1 i:0 | i:null",
                "DIVIDE | i:" + LEAST + " i:-1 | i:null",
                "DIVIDE | i:2 i:3 | 3:0.667",
                "DIVIDE | d:0 d:0 | d:null",
                "MOD | i:-7 i:2 | i:-1",
                "MOD | 1:7.5 i:0 | 1:null",
                "NEGATE | i:" + LEAST + " | i:null",
                "ABS | i:" + LEAST + " | i:null",
                "ABS | 1:-1.5 | 1:1.5",
                "SIGN | d:-3 | i:-1",
                "FLOOR | 1:-1.5 | 0:-2",
                "CEIL | d:1.2 | d:2.0",
                "ROUND | d:-2.5 | d:-3.0",
                "ROUND | d:0.49999999999999994 | d:0.0",
                "ROUND | i:1250 i:-2 | i:1300",
                "ROUND | 2:1.25 i:" + LEAST + " | 2:0.00",
                "TRUNCATE | 2:-1.29 i:1 | 1:-1.2",
                "BIT_XOR | i:6 i:3 | i:5",
                "SQRT | i:-1 | d:null",
                "LN | i:0 | d:null",
                "LOG2 | i:536870912 | d:29.0",
                "POWER | i:2 i:10 | d:1024.0",
                "CAST | t:1e999999999 | i:null",
                "CAST | t:1e-999999999 | 2:0.00",
                "CAST | t:NaN | d:null",
                "CAST | t:1.2.3 | a:null",
                "CAST | t:maybe | b:null",
                "CAST | d:9.3e18 | i:null",
                "CAST | 1:-2.5 | i:-3",
                "CAST | i:" + MOST + " | 1:null",
                "CAST | t:1970-01-01T01:00:01.5+01:00 | s:1500",
                "CAST | t:1970-02-30 | s:null",
                "CAST | p:2001:db8::/32 | t:2001:db8::/32",
                "CONCAT | t:a i:1 | t:a1",
                "CHAR_LENGTH | t:a😀 | i:2",
                "UPPER | t:ié | t:IÉ",
                "SUBSTRING | t:a😀cd i:2 i:2 | t:😀c",
                "SUBSTRING | t:abc i:0 i:2 | t:a",
                "SUBSTRING | t:abc i:" + LEAST + " | t:abc",
                "SUBSTRING | t:abc i:1 i:-1 | t:null",
                "POSITION | t:c t:😀c | i:2",
                "REPLACE | t:abab t:b t:xx | t:axxaxx",
                "TRIM | t:xyaxy t:xy | t:a",
                "TRIM_LEADING | t:xax t:x | t:ax",
                "SPLIT_PART | t:a.b.c t:. i:-1 | t:c",
                "SPLIT_PART | t:a.b t:. i:3 | t:",
                "LIKE | t:ams-probe-1 t:ams-%-_ | b:true",
                "LIKE | t:😀 t:_ | b:true",
                "LIKE | t:ab t:a!% t:! | b:false",
                "LIKE | t:a% t:a!% t:! | b:true",
                "LIKE | t:aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa t:%a%a%a%a%a%a%a%a%a%a%a%a%b | b:false",
                "PREFIX | a:192.0.2.7 i:24 i:48 | p:192.0.2.0/24",
                "PREFIX | a:2001:db8:1:2:ffff::1 i:24 i:66 | p:2001:db8:1:2:c000::/66",
                "PREFIX | p:10.0.0.0/8 i:" + MOST + " i:48 | p:10.0.0.0/8",
                "PREFIX | a:10.0.0.1 i:-1 i:48 | p:0.0.0.0/0",
                "CONTAINS | p:10.0.0.0/8 a:10.1.2.3 | b:true",
                "CONTAINS | p:10.0.0.0/16 p:10.0.0.0/8 | b:false",
                "CONTAINS | p:0.0.0.0/0 a:::1 | b:false",
                "FAMILY | a:::1 | i:6",
                "PREFIX_LENGTH | p:2001:db8::/32 | i:32"
            })
    void computes(Op op, String args, String result) {
        List<Expr> constants =
                Stream.of(args.split(" ")).<Expr>map(ScalarTest::literal).toList();
        Expr.Literal expected = literal(result);
        Object wanted = ExprAnalysis.valueOf(expected);
        assertThat(wanted == null).isEqualTo(expected.text() == null);

        Chunk columns = new Evaluator(constants, () -> 0).evaluate(ONE_ROW);
        var refs = new ArrayList<Expr>();
        for (Expr constant : constants) refs.add(new Expr.Ref(refs.size(), constant.type()));
        assertThat(evaluate(new Expr.Call(op, refs, expected.type()), columns)).isEqualTo(wanted);
        assertThat(evaluate(new Expr.Call(op, constants, expected.type()), columns))
                .isEqualTo(wanted);
    }

    @Test
    void textThatWouldGrowWithoutEndIsNull() {
        Expr text = literal("t:" + "a".repeat(1000));
        assertThat(evaluate(Expr.call(Op.REPLACE, Type.VARCHAR, text, literal("t:a"), text), ONE_ROW))
                .isNull();
    }

    @UserFunction
    public static String initial(String text, long index) {
        return text.substring((int) index, (int) index + 1);
    }

    @Test
    void userFunctionsGiveNullWhenTheyThrowAndOnlyWellFormedText() {
        assertThat(evaluate(initialOf("t:abc", 1), ONE_ROW)).isEqualTo("b");
        assertThat(evaluate(initialOf("t:abc", 7), ONE_ROW)).isNull();
        assertThat(evaluate(initialOf("t:null", 0), ONE_ROW)).isNull();
        assertThat(evaluate(initialOf("t:😀", 0), ONE_ROW)).isEqualTo("?");
    }

    @Test
    void otherMethodsCannotBeCalled() {
        var clock = new Expr.UserCall("java.lang.System", "nanoTime", List.of(), Type.BIGINT);
        assertThatThrownBy(() -> evaluate(clock, ONE_ROW))
                .isInstanceOf(QueryLimitException.class)
                .hasMessageContaining("@UserFunction");
    }

    private static Expr initialOf(String text, long index) {
        return new Expr.UserCall(
                ScalarTest.class.getName(), "initial", List.of(literal(text), Expr.of(index)), Type.VARCHAR);
    }

    private static Object evaluate(Expr expr, Chunk input) {
        return Boxes.get(new Evaluator(List.of(expr), () -> 0).evaluate(input).column(0), 0);
    }

    private static Expr.Literal literal(String value) {
        Type type = switch (value.charAt(0)) {
            case 'b' -> Type.BOOLEAN;
            case 'i' -> Type.BIGINT;
            case 'd' -> Type.DOUBLE;
            case 's' -> Type.TIMESTAMP;
            case 't' -> Type.VARCHAR;
            case 'a' -> Type.INET;
            case 'p' -> Type.CIDR;
            default -> Type.decimal(value.charAt(0) - '0');
        };
        return new Expr.Literal(value.endsWith(":null") ? null : value.substring(2), type);
    }
}
