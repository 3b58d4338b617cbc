package dev.braid.agent;

import dev.braid.frame.NetText;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a row's columns, its own source, and the key whose rows must keep their order. */
final class RowLayout {
    private final Schema schema;
    private final Schema sentSchema;
    private final int unfilledColumns;
    private final List<Integer> keyColumns;
    private final boolean isKeyNamed;

    /**
     * With no key named, a stream that has a prefix is taken for routes, whose key is the prefix and the peer.
     *
     * @param sent the schema's columns, and before its last any others that the stream has there
     */
    RowLayout(Schema schema, Schema sent, List<String> key) {
        unfilledColumns = sent.size() - schema.size();
        this.schema = schema;
        sentSchema = sent;
        isKeyNamed = !key.isEmpty();
        for (String name : key)
            if (schema.indexOf(name) < 1) throw new MalformedException("--key: the stream has no column " + name);
        Stream<String> names =
                key.isEmpty() && schema.indexOf("prefix") > 0 ? Stream.of("prefix", "peer") : key.stream();
        keyColumns = names.map(schema::indexOf).filter(column -> column > 0).toList();
    }

    Schema schema() {
        return schema;
    }

    Schema sentSchema() {
        return sentSchema;
    }

    List<@Nullable Object> columns(List<@Nullable Object> values) {
        return values.subList(0, schema.size());
    }

    /** Every value that is sent but {@code ts}. */
    List<@Nullable Object> sent(List<@Nullable Object> values) {
        if (unfilledColumns == 0) return values.subList(1, schema.size());
        var sent = new ArrayList<@Nullable Object>(values.subList(1, schema.size()));
        sent.addAll(sent.size() - 1, Collections.nCopies(unfilledColumns, null));
        return sent;
    }

    @Nullable
    String source(List<@Nullable Object> values) {
        return values.size() > schema.size() && values.get(schema.size()) instanceof String name && !name.isBlank()
                ? name
                : null;
    }

    @Nullable
    Object key(List<@Nullable Object> values) {
        if (!isKeyNamed && values.size() > schema.size() + 1) return values.getLast();
        if (keyColumns.isEmpty()) return null;
        var key = new ArrayList<@Nullable Object>(keyColumns.size());
        for (int column : keyColumns) key.add(canonical(schema.field(column).type(), values.get(column)));
        return key;
    }

    /** So that two spellings of one value are one key. */
    private static @Nullable Object canonical(Type type, @Nullable Object value) {
        return switch (value) {
            case String text when type.kind() == Type.Kind.CIDR -> NetText.prefix(text);
            case String text when type.kind() == Type.Kind.INET -> NetText.address(text);
            case Long number -> BigDecimal.valueOf(number).stripTrailingZeros();
            case BigDecimal number -> number.stripTrailingZeros();
            case null, default -> value;
        };
    }
}
