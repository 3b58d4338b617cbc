package dev.braid.history.job;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.history.store.Span;
import dev.braid.history.store.StoredColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Work for an engine. Files are named by their paths, which end in their pieces' names. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Job.Check.class),
    @JsonSubTypes.Type(Job.Divide.class),
    @JsonSubTypes.Type(Job.Part.class),
    @JsonSubTypes.Type(Job.Select.class),
    @JsonSubTypes.Type(Job.Pack.class)
})
public sealed interface Job {
    /** Refuses what no question may do, and reports an {@link QuestionInputs} of this one. */
    record Check(Text text) implements Job {}

    /** A statement, and what {@code now()} and {@code left_out()} stand for wherever a part of it runs. */
    record Text(String sql, long nowMillis, List<LeftOut> leftOut) {
        public Text(String sql, long nowMillis) {
            this(sql, nowMillis, List.of());
        }

        public Text withSql(String part) {
            return new Text(part, nowMillis, leftOut);
        }
    }

    /** The sites that a query's windows left out. */
    record LeftOut(String query, List<LeftOutSpan> spans) {}

    /** What a name in {@code FROM} stands for. */
    enum Kind {
        RESULTS,
        TABLE,
        RAW_ROWS
    }

    /**
     * A query's results, a stream's raw rows, or a table's rows as if they were one window.
     *
     * @param columns those of its newest version
     * @param span the files' other rows don't count
     * @param gaps the parts of the span that no file has
     * @param awaited the windows after the span that have ended, and that other nodes may have
     * @param dueBefore later windows still wait for late rows
     * @param addresses the columns that are inet or cidr, which files have as text
     * @param partial the windows that are so, as far as the catalog still knows
     * @param constraints only a table has any
     */
    record Relation(
            Kind kind,
            String name,
            List<StoredColumn> columns,
            List<String> files,
            Span span,
            List<Span> gaps,
            Span awaited,
            long dueBefore,
            @Nullable Owner owner,
            Map<String, ValueType> addresses,
            List<Span> partial,
            Constraints constraints) {
        /** A stream's rows. */
        public static Relation ofStream(
                String name,
                List<StoredColumn> columns,
                List<String> files,
                Span span,
                Map<String, ValueType> addresses) {
            return new Relation(
                    Kind.RAW_ROWS,
                    name,
                    columns,
                    files,
                    span,
                    List.of(),
                    Span.NEVER,
                    0,
                    null,
                    addresses,
                    List.of(),
                    Constraints.NONE);
        }

        public static Map<String, ValueType> addressesIn(Schema schema) {
            var addresses = new HashMap<String, ValueType>();
            for (Field field : schema.fields())
                if (field.type().equals(Type.INET)) addresses.put(field.name(), ValueType.INET);
                else if (field.type().equals(Type.CIDR)) addresses.put(field.name(), ValueType.CIDR);
            return addresses;
        }
    }

    /** The columns of a primary key, and those that can't be null. */
    record Constraints(List<String> key, List<String> notNull) {
        public static final Constraints NONE = new Constraints(List.of(), List.of());
    }

    /** Only the rows with this tenant in this column can be seen. */
    record Owner(String column, String tenant) {}

    /**
     * Answers a question.
     *
     * @param directory holds the files, and all else is out of reach
     * @param describeOnly asks for the answer's columns alone
     * @param partFiles for each part of the split, the results that trios have sent
     */
    record Select(
            Text text,
            String directory,
            List<Relation> relations,
            boolean describeOnly,
            @Nullable Split split,
            List<List<String>> partFiles)
            implements Job {}

    /** Reports a {@link Split} of a question that reads raw rows. The relations need no rows. */
    record Divide(Text text, String directory, List<Relation> relations, List<Place> places) implements Job {}

    /** A site that ingests a stream. */
    record Place(String stream, String site, String region) {}

    /** Runs a part over one trio's rows. The target becomes a database of DuckDB's own, since Parquet lacks some of its types. */
    record Part(Text text, String directory, Relation rows, List<Declared> stream, String target) implements Job {}

    /** A stream's column, with its type as scripts spell that. */
    record Declared(String name, String type) {}

    /**
     * Writes the rows that some files have in a span as one Parquet file.
     *
     * @param keys the columns to sort by before the time, if the files have them
     * @param spillBytes the most that it may put beside the target meanwhile
     */
    record Pack(Kind kind, List<String> files, Span span, List<String> keys, String target, long spillBytes)
            implements Job {}
}
