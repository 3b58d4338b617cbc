package dev.braid.operators.scan;

import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.aggregate.Aggregation.Measure;
import dev.braid.operators.aggregate.States;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one use's partial rows from a sorted scan, which it leaves as it is, and emits them in the order of their keys. */
public final class ScannedGroups extends OperatorNode {
    static final String WHAT = "one window's groups";

    private static final Vector ZERO = Vector.constant(Type.BIGINT, 0L);

    private final Use use;
    private @Nullable SharedScan scan;
    private @Nullable Reading reading;

    public ScannedGroups(Use use) {
        this.use = use;
    }

    /** For the next {@link #finish}. */
    public void readFrom(SharedScan given) {
        scan = given;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Comparing layouts would take as long as making a reading.
    public void finish() {
        SharedScan from = Objects.requireNonNull(scan);
        scan = null;
        if (reading == null || reading.layout != from.layout) reading = new Reading(from.layout);
        if (from.sorted(reading.plan) instanceof Table table && table.sortedKeys.size() > 0) reading.emitAll(table);
        // The reading's vectors refer to the last page's texts.
        if (from.hasSeenLongTexts()) reading = null;
    }

    /** The pipeline allows as much again for spare room and sorting, of which this has none. */
    @Override
    public long workingBytes() {
        return reading == null ? 0 : reading.bytes / 2;
    }

    /** Some of the use's groups, by their ranks in the table. */
    private static final class Page {
        final int[] ranks = new int[Chunk.ROWS];
        final int[] rows = new int[Chunk.ROWS];
        final int[] ids = new int[Chunk.ROWS];

        /** For the rank of each of the use's groups, its place among them all. */
        int[] places = {};

        int first;
        int size;
    }

    /** The measures that the use needs of one cube under one condition. */
    private static final class Draw {
        final Layout.Place place;
        final Map<Measure, List<Integer>> columns;
        Vector[] drawn;

        private final int[] cubeColumns;
        private final Vector[] own;
        private final States merged;
        private final Selector selector = new Selector();

        Draw(Layout.Place place, Set<Measure> measures, Layout.CubePlan cube) {
            this.place = place;
            var aggregation = Aggregation.of(measures);
            columns = aggregation.measures();
            cubeColumns = Shape.array(
                    measures.stream().flatMap(it -> cube.columnsOf(it).stream()).toList());
            own = drawn = aggregation.blankStateColumns();
            merged = new States(aggregation);
        }

        void draw(Table table, Page page) {
            Cube cube = table.cubes.get(place.cube());
            Chunk states = new Chunk(cube.sorted, 0).pick(cubeColumns);
            if (cube.isDirect()) drawn = select(states, page, own);
            else merge(cube, states, page);
        }

        /** The condition implies the use's own, so each entry that meets it is of one of the use's groups. */
        private void merge(Cube cube, Chunk states, Page page) {
            merged.clear();
            merged.extendTo(page.size);
            int end = cube.firstEntryOf(page.ranks[page.size - 1] + 1);
            byte[] holds = cube.holds(place.condition());
            for (int from = cube.firstEntryOf(page.ranks[0]); from < end; from += Chunk.ROWS) {
                int count = list(cube.sortedCells, holds, from, Math.min(end, from + Chunk.ROWS), page.rows);
                if (count == 0) continue;
                place(cube.sortedRanks, page, count);
                merged.merge(page.ids, selector.select(states, page.rows, count), 0);
            }
            drawn = merged.fetchRange(0, page.size);
        }

        private static int list(int[] cells, byte[] holds, int from, int to, int[] rows) {
            int count = 0;
            for (int entry = from; entry < to; entry++) {
                rows[count] = entry;
                count += holds[cells[entry]];
            }
            return count;
        }

        private static void place(int[] ranks, Page page, int count) {
            for (int i = 0; i < count; i++) page.ids[i] = page.places[ranks[page.rows[i]]] - page.first;
        }
    }

    private final class Reading {
        final Layout layout;
        final Layout.TablePlan plan;
        long bytes;

        private final Demand demand;
        private final Map<Layout.Place, Draw> draws = new LinkedHashMap<>();
        private final Page page = new Page();
        private final Vector[] ownKeys;
        private Vector[] keys;

        /** For each of the use's columns, gives that column of a page of so many groups. */
        private final List<IntFunction<Vector>> columns = new ArrayList<>();

        Reading(Layout layout) {
            this.layout = layout;
            demand = layout.demandOf(use);
            plan = layout.tableOf(demand);
            ownKeys = keys = Chunk.blankColumns(ExprAnalysis.types(plan.keys));
            for (Expr key : demand.keys()) {
                int column = plan.keys.indexOf(key);
                Vector constant = column < 0 ? ExprAnalysis.constant(key) : null;
                columns.add(_ -> constant != null ? constant : keys[column]);
            }
            var measures = new LinkedHashMap<Layout.Place, Set<Measure>>();
            for (Demand.Need need : demand.needs())
                measures.computeIfAbsent(plan.placeOf(need), _ -> new LinkedHashSet<>())
                        .add(need.measure());
            measures.forEach((place, its) -> draws.put(place, new Draw(place, its, plan.cubes.get(place.cube()))));
            demand.needs().forEach(this::addColumns);
        }

        private void addColumns(Demand.Need need) {
            Draw draw = Objects.requireNonNull(draws.get(plan.placeOf(need)));
            List<Integer> its = Objects.requireNonNull(draw.columns.get(need.measure()));
            if (need.constant() instanceof Expr constant) {
                var tally = new ConstantTally(ExprAnalysis.constant(constant));
                int counts = its.getFirst();
                columns.add(size -> tally.of(draw.drawn[counts], size, page.rows));
                return;
            }
            for (int column : its) columns.add(_ -> draw.drawn[column]);
            if (need.form() == Demand.Form.SUM_OF_ONES) columns.add(_ -> ZERO);
        }

        void emitAll(Table table) {
            var ranks = new int[table.sortedKeys.size() + 1];
            int count = listGroups(table, ranks);
            long weight = 0;
            bytes = 0;
            for (page.first = 0; page.first < count; page.first += Chunk.ROWS) {
                page.size = Math.min(Chunk.ROWS, count - page.first);
                System.arraycopy(ranks, page.first, page.ranks, 0, page.size);
                keys = select(table.sortedKeys, page, ownKeys);
                for (Draw draw : draws.values()) draw.draw(table, page);
                var vectors = new Vector[columns.size()];
                for (int c = 0; c < vectors.length; c++)
                    vectors[c] = columns.get(c).apply(page.size);
                long more = weight(vectors, page.size);
                bytes = Math.max(bytes, more + 2L * Integer.BYTES * ranks.length);
                weight += more;
                Limits.checkTable(weight, WHAT);
                emit(new Chunk(vectors, page.size));
            }
            page.places = new int[0];
        }

        /** Lists the ranks of the groups that have rows which meet the use's condition, and returns how many there are. */
        private int listGroups(Table table, int[] ranks) {
            Layout.Place place = plan.placeOf(demand.presence());
            Cube cube = table.cubes.get(place.cube());
            int size = table.sortedKeys.size();
            var places = new int[size];
            page.places = places;
            if (cube.isDirect()) {
                long[] counts = cube
                        .sorted[
                        plan.cubes.get(place.cube()).columnsOf(Measure.ROWS).getFirst()].values();
                for (int rank = 0; rank < size; rank++) places[rank] = (int) (-counts[rank] >>> 63);
            } else mark(cube.sortedRanks, cube.sortedCells, cube.holds(place.condition()), places);
            return number(places, ranks);
        }

        private static void mark(int[] ranks, int[] cells, byte[] holds, int[] marks) {
            for (int entry = 0; entry < ranks.length; entry++) marks[ranks[entry]] |= holds[cells[entry]];
        }

        /** Lists the marked ranks, and turns each mark into its place in that list. */
        private static int number(int[] marks, int[] ranks) {
            int count = 0;
            for (int rank = 0; rank < marks.length; rank++) {
                int mark = marks[rank];
                marks[rank] = count;
                ranks[count] = rank;
                count += mark;
            }
            return count;
        }

        /** It depends on the use's own rows alone, so every replica stops at the same window. */
        private long weight(Vector[] vectors, int size) {
            long weight = new Chunk(keys, size).weight(0, size)
                    + (long) Long.BYTES * size * (vectors.length - demand.keys().size());
            for (Vector column : vectors)
                if (column.isTally()) {
                    Chunk entries = column.entries();
                    weight += entries.weight(0, entries.size()) + (long) Long.BYTES * entries.size();
                }
            return weight;
        }
    }

    /** The tally of a value that every row has, such as a site's region. */
    private static final class ConstantTally {
        private final Vector value;
        private final Vector lists;
        private final Vector weights = Vector.of(Type.BIGINT);

        ConstantTally(Vector value) {
            this.value = value;
            lists = Vector.tallyOf(value.type());
        }

        Vector of(Vector counts, int size, int[] rows) {
            long[] count = counts.values(),
                    starts = lists.reset(size).lane(Vector.START),
                    ends = lists.lane(Vector.END);
            int listed = 0;
            for (int i = 0; i < size; i++) {
                rows[listed] = i;
                starts[i] = listed;
                listed += (int) (-count[i] >>> 63);
                ends[i] = listed;
            }
            lists.setEntries(new Chunk(
                    new Vector[] {value, listed == size ? counts : weights.gather(counts, rows, listed)}, listed));
            return lists;
        }
    }

    private static Vector[] select(Chunk sorted, Page page, Vector[] own) {
        Vector[] selected = Arrays.copyOf(sorted.columns(), own.length);
        for (int c = 0; c < own.length; c++)
            if (!selected[c].isConstant()) selected[c] = own[c].gatherInOrder(selected[c], page.ranks, page.size);
        return selected;
    }
}
