package dev.braid.history.postgres;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A prepared statement, with what its client has been told of it. A driver remembers that, and reads and writes values by it. */
final class Prepared {
    /** It is split anew at each use, since tokens take far more memory. */
    final String text;

    private List<Integer> types;
    private @Nullable List<Answer.Column> told;
    private boolean wasToldOtherwise;

    Prepared(String text, List<Integer> types) {
        this.text = text;
        this.types = types;
    }

    ClientStatement statement() {
        return ClientStatement.only(text);
    }

    /** Those of its parameters. */
    List<Integer> types() {
        return types;
    }

    /** Gives each parameter that has no type the one of its place, for good, or else text. */
    void settleTypes(Map<Integer, Integer> implied) {
        types = IntStream.range(0, types.size())
                .mapToObj(i -> types.get(i) == Argument.UNTYPED
                        ? implied.getOrDefault(i + 1, ClientType.TEXT.oid)
                        : types.get(i))
                .toList();
    }

    void tell(List<Answer.Column> columns) {
        if (told == null) told = comparable(columns);
        else wasToldOtherwise |= !told.equals(comparable(columns));
    }

    /** For rows that go to the client without a description of their own. */
    void requireAsTold(List<Answer.Column> columns) {
        if (wasToldOtherwise || (told != null && !told.equals(comparable(columns))))
            throw new Unanswered(Cause.STALE_STATEMENT, "cached plan must not change result type");
    }

    /** The engine names a column after its expression, which has the parameters' values in it. */
    private List<Answer.Column> comparable(List<Answer.Column> columns) {
        return columns.stream()
                .map(column -> !types.isEmpty() && column.name().matches("(?s).*([('\\[]|NULL).*")
                        ? new Answer.Column("", column.type())
                        : column)
                .toList();
    }
}
