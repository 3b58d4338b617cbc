package dev.braid.operators.scan;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.OpenWindow;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.node.RowStep;
import dev.braid.operators.node.ScanNode;
import dev.braid.operators.node.WindowContext;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.vector.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Decodes each row once, computes each expression once, and adds the row to the tables from which many uses are read. */
public final class SharedScan implements OpenWindow {
    private static final long ALWAYS_KEPT_WEIGHT = 16 << 10;

    final Layout layout;

    private final WindowContext context;
    private LongConsumer meter = _ -> {};
    private @Nullable Work work;

    private SharedScan(Layout layout, String region, String site) {
        this.layout = layout;
        context = new WindowContext(region, site);
    }

    /** Each schema is one that the stream has had. Any thread may make scans, which can absorb each other. */
    public static Supplier<SharedScan> plan(
            Collection<Schema> schemas, Collection<Use> uses, String region, String site) {
        Schema widest = Collections.max(schemas, Comparator.comparingInt(Schema::size));
        for (Schema schema : schemas)
            if (!schema.fields().equals(widest.fields().subList(0, schema.size())))
                throw new IllegalArgumentException("these stages don't read one stream");
        var layout = new Layout(widest, uses, region, site);
        return () -> new SharedScan(layout, region, site);
    }

    @Override
    public void scan(long window, List<Batch> batches) {
        // An empty window counts too, so that the tables of a stream that has fallen silent are given up.
        if (batches.isEmpty() && work == null) return;
        context.window = window;
        context.batches = batches;
        changing().rows.finish();
        context.batches = List.of();
    }

    @Override
    public void absorb(OpenWindow same) {
        var other = (SharedScan) same;
        if (other.work instanceof Work theirs && !theirs.isStale) {
            Work own = changing();
            own.rows.absorb(theirs.rows);
            for (int t = 0; t < own.tables.size(); t++)
                own.tables.get(t).absorb(theirs.tables.get(t), own.scratch, context);
        }
        other.clear();
    }

    @Override
    public void sort() {
        if (work == null || work.isStale || work.isSorted) return;
        for (Table table : work.tables) table.sort(work.scratch, context);
        work.isSorted = true;
    }

    @Override
    public void clear() {
        if (work == null || work.isStale) return;
        work.isStale = true;
        long weight = work.tables.stream().mapToLong(Table::weight).sum();
        work.peakWeight = Math.max(work.peakWeight, weight);
        // It keeps the last window's memory, unless a burst has passed.
        if (work.peakWeight > 4 * weight + ALWAYS_KEPT_WEIGHT || hasSeenLongTexts()) work = null;
        else work.rows.advance();
        measure();
    }

    @Override
    public void meter(LongConsumer given) {
        meter = given;
        measure();
    }

    boolean hasSeenLongTexts() {
        return work != null && work.rows.hasSeenLongTexts();
    }

    /** Null if nothing has been scanned. */
    @Nullable
    Table sorted(Layout.TablePlan plan) {
        if (work == null || work.isStale) return null;
        if (!work.isSorted) throw new IllegalStateException("the scan has yet to be sorted");
        return work.tables.get(plan.index);
    }

    /** Clearing the tables only now brings them into the cache. */
    private Work changing() {
        if (work == null) work = new Work();
        if (work.isStale) work.tables.forEach(Table::clear);
        work.isStale = work.isSorted = false;
        return work;
    }

    private void measure() {
        long bytes = 0;
        if (work != null) {
            for (Table table : work.tables) bytes += table.bytes();
            bytes += context.textBytes();
        }
        meter.accept(bytes);
    }

    private final class Work {
        final Cube.Scratch scratch = new Cube.Scratch();
        final List<Table> tables = new ArrayList<>();
        final ScanNode rows;
        boolean isStale;
        boolean isSorted;
        long peakWeight;

        private final Map<Expr, Ranges> ranges = new LinkedHashMap<>();
        private final RowStep filter;
        private final Evaluator expressions;

        Work() {
            context.measureWith(SharedScan.this::measure);
            var columns = new LinkedHashMap<Expr, Integer>();
            ToIntFunction<Expr> columnOf = expr -> columns.computeIfAbsent(expr, _ -> columns.size());
            layout.cuts.byNumber.forEach(
                    (number, cuts) -> ranges.put(number, new Ranges(columnOf.applyAsInt(number), cuts)));
            for (Layout.TablePlan table : layout.tables.values())
                tables.add(new Table(table, columnOf, ranges, context));
            List<Expr> computed = List.copyOf(columns.keySet());
            expressions = new Evaluator(computed, context);

            var needed = new BitSet();
            ExprAnalysis.markColumns(computed, needed);
            Expr condition = Demand.expr(layout.filter);
            filter = new RowStep.Filter(Evaluator.ofCondition(condition, context), (BitSet) needed.clone());
            ExprAnalysis.markColumns(condition, needed);
            var types = new ArrayList<>(
                    layout.schema.fields().stream().map(Field::type).toList());
            types.addAll(Collections.nCopies(3, Type.VARCHAR));
            rows = new ScanNode(context, layout.schema, types, needed);
            rows.feed(this::add);
        }

        private void add(Chunk decoded) {
            Chunk scanned = filter.apply(decoded);
            if (scanned.size() > 0) {
                Chunk computed = expressions.evaluate(scanned);
                for (Ranges each : ranges.values()) each.find(computed);
                for (Table table : tables) table.add(scanned, computed, scratch);
            }
            context.progress();
        }
    }
}
