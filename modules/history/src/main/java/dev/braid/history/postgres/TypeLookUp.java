package dev.braid.history.postgres;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.ValueType;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Answers what asyncpg asks about an array's type before it sends one. The engine lacks the catalogs and the arrays of object ids that this
 * statement needs.
 */
final class TypeLookUp {
    private static final List<String> START = List.of("with", "recursive", "typeinfo_tree", "(", "oid", ",", "ns");
    private static final Set<String> NUMBERS = Set.of("oid", "basetype", "elemtype", "range_subtype", "depth");
    private static final List<Answer.Column> COLUMNS = Stream.of(
                    "oid ns name kind basetype elemtype elemdelim range_subtype attrtypoids attrnames depth basetype_name elemtype_name range_subtype_name"
                            .split(" "))
            .map(name -> new Answer.Column(name, NUMBERS.contains(name) ? ValueType.INT4 : ValueType.TEXT))
            .toList();

    private TypeLookUp() {}

    static boolean is(ClientStatement statement) {
        return statement.firstWord().equals("with")
                && statement.words().stream().limit(START.size()).toList().equals(START)
                && statement.parameterCount() == 1;
    }

    /** Items' types come before their arrays'. */
    static Answer answer(Argument oids) {
        if (!oids.isArray()) throw new Unanswered(Unanswered.Cause.BAD_VALUE, "$1 must be an array of oid");
        var rows = new ArrayList<Map<String, String>>();
        for (ClientType type : ClientType.values()) {
            String item = Integer.toString(type.oid), array = Integer.toString(type.arrayOid);
            if (oids.items().stream().noneMatch(oid -> array.equals(oid.text()))) continue;
            String name = type.name().toLowerCase(Locale.ROOT);
            rows.addFirst(row(item, name, 1));
            rows.add(row(array, "_" + name, 0));
            rows.getLast().putAll(Map.of("elemtype", item, "elemdelim", ",", "elemtype_name", type.names.getFirst()));
        }
        var values = new WireWriter();
        for (Map<String, String> row : rows)
            for (Answer.Column column : COLUMNS) Answer.writeValue(values, row.get(column.name()));
        return new Answer(COLUMNS, rows.size(), values.toBytes());
    }

    private static Map<String, String> row(String oid, String name, int depth) {
        return new HashMap<>(
                Map.of("oid", oid, "ns", "pg_catalog", "name", name, "kind", "b", "depth", Integer.toString(depth)));
    }
}
