package dev.braid.operators.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.frame.Field;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What a stage computes in each window. An operator that several others read runs once. The last one's rows are the
 * frame.
 *
 * @param sliceKeys the output columns whose hash picks a row's slice of the consumer
 * @param order for the final stage, the order of the result, with ties broken as in {@link Operator.TopN}. Output
 *     columns past those of the query's schema are dropped after sorting.
 */
public record Program(List<Operator> operators, List<Integer> sliceKeys, List<SortKey> order) {
    /** The {@link QueryPlan#encodingVersion()} of these programs, and of the frames and snapshots that they make. */
    public static final int ENCODING_VERSION = 1;

    private static final ObjectMapper JSON = mapper();

    public byte[] encode() {
        try {
            return JSON.writeValueAsBytes(this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Program decode(byte[] bytes) {
        try {
            return JSON.readValue(bytes, Program.class);
        } catch (IOException e) {
            throw new MalformedException("a stage's program can't be read: " + e.getMessage());
        }
    }

    private static ObjectMapper mapper() {
        var mapper = new ObjectMapper();
        mapper.registerSubtypes(Operator.class.getPermittedSubclasses());
        mapper.registerSubtypes(Expr.class.getPermittedSubclasses());
        // How a column came to its stream changes nothing that a program computes.
        mapper.configOverride(Field.class).setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("added"));
        return mapper;
    }
}
