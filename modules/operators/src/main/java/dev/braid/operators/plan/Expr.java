package dev.braid.operators.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A typed scalar. None can fail: overflow, a zero divisor, a bad cast and a double that isn't finite all give null. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr {
    Type type();

    /** A column of the operator's input. In a join, the right side's columns follow the left's. */
    record Ref(int column, Type type) implements Expr {}

    /** A constant, written as a cast from text would read it. A timestamp may also be its epoch milliseconds. */
    record Literal(@Nullable String text, Type type) implements Expr {}

    /** A built-in function. */
    record Call(Op op, List<Expr> args, Type type) implements Expr {}

    /** A {@link UserFunction}. It gives null if an argument is null or the method throws. */
    record UserCall(String className, String method, List<Expr> args, Type type) implements Expr {}

    /** It and all that it is made of. */
    default List<Expr> terms() {
        var terms = new ArrayList<>(List.of(this));
        for (int i = 0; i < terms.size(); i++)
            terms.addAll(
                    switch (terms.get(i)) {
                        case Call call -> call.args();
                        case UserCall call -> call.args();
                        case Ref _, Literal _ -> List.of();
                    });
        return terms;
    }

    /** The same with something else in the place of each column. */
    default Expr withColumns(Function<Ref, Expr> change) {
        return switch (this) {
            case Ref ref -> change.apply(ref);
            case Literal _ -> this;
            case Call(Op op, List<Expr> args, Type type) -> new Call(op, withColumns(args, change), type);
            case UserCall(String className, String method, List<Expr> args, Type type) ->
                new UserCall(className, method, withColumns(args, change), type);
        };
    }

    static List<Expr> withColumns(List<Expr> exprs, Function<Ref, Expr> change) {
        return exprs.stream().map(expr -> expr.withColumns(change)).toList();
    }

    static Expr call(Op op, Type type, Expr... args) {
        return new Call(op, List.of(args), type);
    }

    static Expr of(long value) {
        return new Literal(Long.toString(value), Type.BIGINT);
    }
}
