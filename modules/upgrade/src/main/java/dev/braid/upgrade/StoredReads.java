package dev.braid.upgrade;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ResultInput;
import dev.braid.operators.plan.SqlException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the columns that a reader of release 0.7 was planned on, which that release didn't store. A guess counts only if the text then reads the
 * very columns that the stored plan does, and gives the same ones.
 */
final class StoredReads {
    private static final int MOST_GUESSES = 64;
    private static final Pattern UNKNOWN_COLUMN = Pattern.compile("Column '(.+?)' not found");
    private static final List<Type> TYPES =
            List.of(Type.BIGINT, Type.VARCHAR, Type.DOUBLE, Type.TIMESTAMP, Type.INET, Type.CIDR, Type.BOOLEAN);

    private final ClusterState state;
    private final Query reader;
    private final ArrayDeque<SortedMap<String, Planner.Results>> guesses = new ArrayDeque<>();

    private StoredReads(ClusterState state, Query reader) {
        this.state = state;
        this.reader = reader;
    }

    /** @param planning plans the reader's text on some results, or throws {@link SqlException} */
    static Optional<SortedMap<String, Planner.Results>> find(
            ClusterState state, Query reader, Function<Map<String, Planner.Results>, Planner.DeclaredQuery> planning) {
        return new StoredReads(state, reader).search(planning);
    }

    private Optional<SortedMap<String, Planner.Results>> search(
            Function<Map<String, Planner.Results>, Planner.DeclaredQuery> planning) {
        guesses.add(guess(this::presentColumns));
        guesses.add(guess(this::columnsAtItsStart));
        guesses.add(guess(this::usedColumns));
        var tried = new HashSet<Map<String, Planner.Results>>();
        while (!guesses.isEmpty() && tried.size() < MOST_GUESSES) {
            SortedMap<String, Planner.Results> guess = guesses.remove();
            if (!tried.add(guess)) continue;
            try {
                Planner.DeclaredQuery declared = planning.apply(guess);
                if (fits(declared.plan())) return Optional.of(declared.reads());
            } catch (SqlException refusal) {
                Matcher unknown = UNKNOWN_COLUMN.matcher(String.valueOf(refusal.getMessage()));
                if (unknown.find()) addWith(guess, unknown.group(1));
            }
        }
        return Optional.empty();
    }

    /** The text may name a column that the plan doesn't use, and that its input has lost since. Any type that plans will do. */
    private void addWith(SortedMap<String, Planner.Results> guess, String column) {
        var wider = new ArrayList<SortedMap<String, Planner.Results>>();
        for (Type type : TYPES)
            for (String input : reader.plan().queriesRead()) {
                Planner.Results known = guess.getOrDefault(input, resultsWith(Schema.of()));
                if (find(known.columns(), column).isPresent()) continue;
                Field field = find(presentColumns(input), column).orElse(new Field(column, type, true));
                var more = new TreeMap<>(guess);
                more.put(
                        input,
                        resultsWith(new Schema(Stream.concat(known.columns().fields().stream(), Stream.of(field))
                                .toList())));
                wider.add(more);
            }
        // Several columns may be missing, so the likeliest is followed up first.
        if (!wider.isEmpty()) guesses.addFirst(wider.removeFirst());
        guesses.addAll(wider);
    }

    private boolean fits(QueryPlan plan) {
        return plan.output().equals(reader.plan().output()) && scansOf(plan).equals(scansOf(reader.plan()));
    }

    private static Set<List<Object>> scansOf(QueryPlan plan) {
        return Set.copyOf(ResultInput.all(plan).stream()
                .map(read -> List.<Object>of(read.query(), read.columns()))
                .toList());
    }

    /** The text may also name queries whose rows its plan has no use for. */
    private SortedMap<String, Planner.Results> guess(Function<String, Schema> columns) {
        var guess = new TreeMap<String, Planner.Results>();
        state.results().forEach((name, present) -> guess.put(name, resultsWith(present.columns())));
        for (String input : reader.plan().queriesRead()) guess.put(input, resultsWith(columns.apply(input)));
        return guess;
    }

    /** A reader allows the most lateness that it or an input asks for, so this gives it what it has. */
    private Planner.Results resultsWith(Schema columns) {
        return new Planner.Results(columns, reader.plan().latenessWindows());
    }

    private Schema presentColumns(String input) {
        return lastVersion(input, _ -> true);
    }

    private Schema columnsAtItsStart(String input) {
        return lastVersion(input, version -> version.id() < reader.id());
    }

    private Schema lastVersion(String input, Predicate<Query> wanted) {
        return state.catalog().queries().reversed().stream()
                .filter(version -> version.name().equals(input) && wanted.test(version))
                .map(version -> version.plan().output())
                .findFirst()
                .orElseGet(() -> usedColumns(input));
    }

    /** Each scan has its columns in their order of the time, so they are merged without changing that. */
    private Schema usedColumns(String input) {
        var merged = new ArrayList<Field>();
        for (ResultInput read : ResultInput.all(reader.plan())) {
            if (!read.query().equals(input)) continue;
            int place = merged.size();
            for (Field field :
                    read.columns().fields().subList(1, read.columns().size()).reversed()) {
                if (merged.contains(field)) place = merged.indexOf(field);
                else merged.add(place, field);
            }
        }
        return new Schema(List.copyOf(merged));
    }

    private static Optional<Field> find(Schema columns, String name) {
        return columns.fields().stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .findFirst();
    }
}
