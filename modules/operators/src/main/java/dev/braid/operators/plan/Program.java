package dev.braid.operators.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Field;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a stage computes in each window. An operator that several others read runs once. The last one's rows are the
 * frame.
 *
 * @param sliceKeys the output columns whose hash picks a row's slice of the consumer
 * @param order for the final stage, the order of the result, with ties broken as in {@link Operator.TopN}. Output
 *     columns past those of the query's schema are dropped after sorting.
 * @param shownColumns if above 0, only so many first columns count towards the result's size.
 * @param sliceBy how the slice keys are hashed. Null stands for their values, and is left out of the encoding.
 */
public record Program(
        List<Operator> operators,
        List<Integer> sliceKeys,
        List<SortKey> order,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int shownColumns,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SliceBy sliceBy) {
    /** Reading recurses, and 400 levels can overflow a stack. The planner allows 200, but once had no limit. */
    private static final int MAX_LEVELS = 300;

    /** An expression's level is an object and its list of arguments. */
    private static final int MAX_NESTING = 2 * MAX_LEVELS + 10;

    /** A literal can't match, since its quotes are escaped. */
    private static final Pattern USER_CALL = Pattern.compile("\"className\":\"([^\"]+)\",\"method\":\"([^\"]+)\"");

    private static final ObjectMapper JSON = mapper();

    public Program(List<Operator> operators, List<Integer> sliceKeys, List<SortKey> order) {
        this(operators, sliceKeys, order, 0, null);
    }

    public Program(List<Operator> operators, SliceKey key, List<SortKey> order) {
        this(operators, key.columns(), order, 0, key.by() == SliceBy.VALUES ? null : key.by());
    }

    /** A frame that is no bundle counts as its one section. */
    public SliceKey sliceKey(int section) {
        if (operators.getLast() instanceof Operator.Bundle(List<Operator.Output> sections))
            return SliceKey.values(sections.get(section).sliceKeys());
        return new SliceKey(sliceKeys, sliceBy == null ? SliceBy.VALUES : sliceBy);
    }

    public byte[] encode() {
        return encode(_ -> {});
    }

    /** Tells {@code spend} of bytes before they are kept, so that it can end the work by throwing. */
    public byte[] encode(IntConsumer spend) {
        var bytes = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] part, int offset, int length) {
                spend.accept(length);
                super.write(part, offset, length);
            }
        };
        try {
            JSON.writeValue(bytes, this);
            return bytes.toByteArray();
        } catch (IOException e) {
            if (e.getCause() instanceof RuntimeException fromSpend) throw fromSpend;
            throw new UncheckedIOException(e);
        }
    }

    public static Program decode(byte[] bytes) {
        try {
            return JSON.readValue(bytes, Program.class);
        } catch (IOException e) {
            if (isTooDeep(bytes))
                throw new MalformedException("an expression has over " + MAX_LEVELS + " levels; simplify its views");
            throw new MalformedException("a stage's program can't be read: " + e.getMessage());
        }
    }

    /** The Java functions that a plan calls, each as {@code class.method}. It need not be a plan that can be decoded. */
    public static Set<String> functionsOf(QueryPlan plan) {
        return plan.stages().stream()
                .flatMap(stage -> USER_CALL
                        .matcher(new String(stage.program(), StandardCharsets.UTF_8))
                        .results())
                .map(call -> call.group(1) + "." + call.group(2))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Such a plan can't be decoded. Its query stops when it is compiled, and all other work must pass it by. */
    public static boolean isTooDeep(QueryPlan plan) {
        return plan.stages().stream().anyMatch(stage -> isTooDeep(stage.program()));
    }

    private static boolean isTooDeep(byte[] bytes) {
        try (JsonParser parser = JSON.createParser(bytes)) {
            parser.nextToken();
            parser.skipChildren();
            return false;
        } catch (IOException e) {
            return e instanceof StreamConstraintsException;
        }
    }

    private static ObjectMapper mapper() {
        var mapper = new ObjectMapper();
        mapper.getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING)
                        .build());
        mapper.registerSubtypes(Operator.class.getPermittedSubclasses());
        mapper.registerSubtypes(Succession.class.getPermittedSubclasses());
        mapper.registerSubtypes(Expr.class.getPermittedSubclasses());
        // How a column came to its stream changes nothing that a program computes.
        mapper.configOverride(Field.class).setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("added"));
        return mapper;
    }
}
