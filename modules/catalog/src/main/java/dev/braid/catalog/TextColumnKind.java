package dev.braid.catalog;

import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.List;

/** What a column of a query's results was until some window. Their files hold texts, addresses and prefixes alike, and outlive the versions. */
public record TextColumnKind(String name, Type.Kind kind, long endWindow) {
    /** A version's own, and those that it has inherited. */
    public static List<TextColumnKind> upTo(Query version) {
        var kinds = new ArrayList<>(version.lineage().formerKinds());
        version.plan().output().fields().stream()
                .filter(field -> List.of(Type.Kind.VARCHAR, Type.Kind.INET, Type.Kind.CIDR)
                        .contains(field.type().kind()))
                .forEach(field ->
                        kinds.add(new TextColumnKind(field.name(), field.type().kind(), version.endWindow())));
        return kinds;
    }

    /** Gives a version those of an earlier one that leaves the catalog, as far as they reach the kept results. */
    public static Query bequeath(Query retired, Query heir, long keptFromWindow) {
        var all = new ArrayList<>(upTo(retired));
        all.addAll(heir.lineage().formerKinds());
        List<TextColumnKind> last = all.stream()
                .filter(column ->
                        column.endWindow > keptFromWindow && all.stream().noneMatch(column::isOutlastedBy))
                .distinct()
                .toList();
        return heir.with(heir.lineage().withFormerKinds(last));
    }

    private boolean isOutlastedBy(TextColumnKind other) {
        return name.equals(other.name) && kind == other.kind && endWindow < other.endWindow;
    }
}
