package dev.braid.history.dialect;

import dev.braid.history.dialect.Tree.*;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to selected expressions. */
final class ColumnNames {
    private ColumnNames() {}

    static String of(Expression expression) {
        if (firm(expression) instanceof String name) return name;
        return switch (expression) {
            case Cast cast when cast.type().equals("varchar") -> cast.type();
            case Cast cast
            when SqlType.named(cast.type()) instanceof SqlType type ->
                Tokens.folded(type.kind().name());
            case Case _ -> "case";
            default -> "?column?";
        };
    }

    /** One that it keeps through a cast, or as the last result of a CASE. */
    private static @Nullable String firm(Expression expression) {
        return switch (expression) {
            case Name name -> name.name();
            case Call call -> call.name();
            case Cast cast -> firm(cast.operand());
            case Case choice -> firm(choice.otherwise());
            case Exists _ -> "exists";
            case Subquery(Query query) -> ofFirst(query);
            case Operator(String name, List<Expression> operands) when name.equals("[]") -> firm(operands.getFirst());
            default -> null;
        };
    }

    private static String ofFirst(Query query) {
        return switch (query.body()) {
            case Select select -> {
                Item item = select.items().getFirst();
                yield item.alias() == null ? of(item.expression()) : item.alias();
            }
            case SetOperation operation -> ofFirst(operation.left());
            case Values _ -> "column1";
        };
    }
}
