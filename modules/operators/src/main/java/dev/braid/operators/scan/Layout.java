package dev.braid.operators.scan;

import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Aggregation.Measure;
import dev.braid.operators.plan.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * What a scan keeps for some uses: a {@link Table} for each list of keys, and in that some {@link Cube cubes} of measures.
 * It decides only what the work costs, and never what a use gets. Immutable once made.
 */
final class Layout {
    /** Up to so many conditions are cheaper to test one by one than to tell apart as cells. */
    private static final int FEW_CONDITIONS = 3;

    /** A direct cube has room for all of its table's groups, though its condition may hold in hardly any. */
    private static final int MOST_DIRECT_CUBES = 6;

    /** Measures that are kept for the rows of some conditions. */
    static final class CubePlan {
        final List<Set<Expr>> conditions = new ArrayList<>();
        final SequencedSet<Measure> measures = new LinkedHashSet<>();
        final Cuts cuts = new Cuts();

        /** Whether its entries are the table's groups, which takes one condition. */
        boolean isDirect;

        private Map<Measure, List<Integer>> columns = Map.of();

        List<Integer> columnsOf(Measure measure) {
            return Objects.requireNonNull(columns.get(measure));
        }
    }

    /** Where a measure is kept for a condition: the index of a cube in its table, and that of the condition in the cube. */
    record Place(int cube, int condition) {}

    private record Kept(Set<Expr> condition, Measure measure) {}

    static final class TablePlan {
        final int index;
        final List<Expr> keys;
        final List<CubePlan> cubes = new ArrayList<>();
        final List<Demand> demands = new ArrayList<>();
        private final Map<Kept, Place> places = new HashMap<>();

        private TablePlan(int index, List<Expr> keys) {
            this.index = index;
            this.keys = keys;
        }

        Place placeOf(Demand.Need need) {
            return Objects.requireNonNull(places.get(new Kept(need.condition(), need.measure())));
        }

        private void plan() {
            var conditions = new LinkedHashMap<Measure, Set<Set<Expr>>>();
            for (Demand demand : demands) {
                var needs = new ArrayList<>(demand.needs());
                needs.addFirst(demand.presence());
                for (Demand.Need need : needs)
                    conditions
                            .computeIfAbsent(need.measure(), _ -> new LinkedHashSet<>())
                            .add(need.condition());
            }
            var plain = new LinkedHashMap<Set<Expr>, List<Measure>>();
            var common = new LinkedHashMap<Set<Expr>, List<Measure>>();
            conditions.forEach((measure, its) -> {
                boolean areMany = its.stream().filter(Layout::isTest).count() > FEW_CONDITIONS;
                // Each cell has a tally's values again, so a tally is cut only by its own conditions.
                var byCell = measure.isTally() ? new LinkedHashMap<Set<Expr>, List<Measure>>() : common;
                for (Set<Expr> condition : its)
                    (areMany && !condition.equals(Demand.NEVER) ? byCell : plain)
                            .computeIfAbsent(condition, _ -> new ArrayList<>())
                            .add(measure);
                if (measure.isTally()) pack(byCell);
            });
            pack(common);
            plain.forEach((condition, measures) -> add(newCube(), condition, measures));
            cubes.stream()
                    .filter(cube -> cube.conditions.size() == 1 && !cube.conditions.contains(Demand.NEVER))
                    .limit(keys.isEmpty() ? cubes.size() : MOST_DIRECT_CUBES)
                    .forEach(cube -> cube.isDirect = true);
            for (CubePlan cube : cubes)
                cube.columns = Aggregation.of(cube.measures).measures();
        }

        /** Puts each condition in the first cube whose cells would stay few. */
        private void pack(Map<Set<Expr>, List<Measure>> measures) {
            int first = cubes.size();
            measures.forEach((condition, its) -> {
                Cuts cuts = Cuts.of(Demand.expr(condition));
                int cube = first;
                while (cube < cubes.size() && cubes.get(cube).cuts.combinationsWith(cuts) > Cells.MOST_COMBINATIONS)
                    cube++;
                if (cube == cubes.size()) newCube();
                cubes.get(cube).cuts.addAll(cuts);
                add(cube, condition, its);
            });
        }

        private int newCube() {
            cubes.add(new CubePlan());
            return cubes.size() - 1;
        }

        private void add(int cube, Set<Expr> condition, List<Measure> measures) {
            CubePlan plan = cubes.get(cube);
            for (Measure measure : measures)
                places.put(new Kept(condition, measure), new Place(cube, plan.conditions.size()));
            plan.conditions.add(condition);
            plan.measures.addAll(measures);
        }
    }

    final Schema schema;

    /** The tests that all uses make. Rows that fail one go no further. */
    final Set<Expr> filter = new LinkedHashSet<>();

    final Map<List<Expr>, TablePlan> tables = new LinkedHashMap<>();

    /** Those of all cubes that have cells. */
    final Cuts cuts = new Cuts();

    private final Map<Use, Demand> demands = new LinkedHashMap<>();

    /** The uses' sources are {@linkplain Use#PAST_ANY_COLUMN past any column}, and the schema has all that they read. */
    Layout(Schema schema, Collection<Use> uses, String region, String site) {
        this.schema = schema;
        List<Expr> added = List.of(
                new Expr.Ref(schema.size(), Type.VARCHAR),
                new Expr.Literal(site, Type.VARCHAR),
                new Expr.Literal(region, Type.VARCHAR));
        for (Use use : uses)
            demands.put(
                    use,
                    Demand.of(
                            use,
                            ref -> ref.column() < Use.PAST_ANY_COLUMN
                                    ? ref
                                    : added.get(ref.column() - Use.PAST_ANY_COLUMN)));
        List<Set<Expr>> possible = demands.values().stream()
                .map(Demand::condition)
                .filter(condition -> !condition.equals(Demand.NEVER))
                .toList();
        filter.addAll(possible.isEmpty() ? Demand.NEVER : possible.getFirst());
        possible.forEach(filter::retainAll);
        demands.replaceAll((_, demand) -> demand.given(filter));
        for (Demand demand : demands.values())
            tables.computeIfAbsent(demand.varyingKeys(), keys -> new TablePlan(tables.size(), keys))
                    .demands
                    .add(demand);
        for (TablePlan table : tables.values()) {
            table.plan();
            for (CubePlan cube : table.cubes) if (cube.conditions.size() > 1) cuts.addAll(cube.cuts);
        }
    }

    Demand demandOf(Use use) {
        return Objects.requireNonNull(demands.get(use), "the scan is not for this stage");
    }

    TablePlan tableOf(Demand demand) {
        return Objects.requireNonNull(tables.get(demand.varyingKeys()));
    }

    private static boolean isTest(Set<Expr> condition) {
        return !condition.isEmpty() && !condition.equals(Demand.NEVER);
    }
}
