package dev.braid.ingest.store;

import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings old pages of the index into memory on other threads, for whoever is about to ask the {@link Store} about them. Each priority
 * reads one page at a time, for all who wait for it. A task runs at once if nothing has to be read.
 */
public final class OldPages {
    /** It takes turns with live windows. Any higher, a long batch's pages would make those late, and any lower, queries could stop backlogs. */
    public static final Loop.Priority FOR_SAVING = Loop.Priority.PROTECTED_QUERY;

    private static final int MOST_WAITING_BYTES = 16 << 20, WAITER_BYTES = 2 << 10;

    /** What a page is wanted for. */
    private static final class Wish {
        final List<Runnable> tasks = new ArrayList<>();
        boolean whole;
        /** Null if no outline is wanted. */
        @Nullable
        List<Label> subjects;

        List<Label> outline() {
            if (subjects == null) subjects = new ArrayList<>();
            return subjects;
        }
    }

    private final Loop loop;
    private final PageIndex index;
    private final Map<Loop.Priority, Lane> lanes = new EnumMap<>(Loop.Priority.class);
    private final HeapShare heapShare;
    private long waitingBytes;

    OldPages(Loop loop, PageIndex index, HeapShare heapShare) {
        this.heapShare = heapShare;
        this.loop = loop;
        this.index = index;
    }

    public boolean hasWhole(long page) {
        return index.hasWhole(page);
    }

    public boolean hasOutline(long page) {
        return index.hasOutline(page);
    }

    /** Whether a batch can be looked up, checked for rivals and stored without reading a page. */
    public boolean hasAround(Label batch) {
        return lackedAround(batch) == 0;
    }

    /** Whether it lacks so many pages that they would push each other out, and each look at the batch would read them all again. */
    public boolean lacksTooMuchAround(Label batch) {
        return lackedAround(batch) >= PageIndex.CACHED_OLD_PAGES;
    }

    private int lackedAround(Label batch) {
        int lacked = 0;
        for (long page = Page.of(batch.firstWindow()); page <= Page.of(batch.lastWindow()); page++)
            if (!index.hasAround(page, batch)) lacked++;
        return lacked;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Keeps what memory has or gets of a page until the result is run, which must be soon. */
    public Runnable pin(long page) {
        return index.pin(page);
    }

    public void withWhole(long page, Loop.Priority priority, Runnable task) {
        if (index.hasWhole(page)) task.run();
        else lane(priority).add(page, task).whole = true;
    }

    /** Outlines have the seals and the mentions, and say whether anything overlaps. */
    public void withOutlines(long firstPage, long lastPage, Loop.Priority priority, Runnable task) {
        var all = new Countdown(task);
        for (long page = firstPage; page <= lastPage; page++)
            if (!index.hasOutline(page)) lane(priority).add(page, all.add()).outline();
        all.run();
    }

    /**
     * Brings what {@link #hasAround} asks for. Others may have pushed some of it out again when the task runs.
     *
     * @param bytes how much the task holds meanwhile
     * @return false if too many batches are waiting already, and the task will not run
     */
    public boolean withAround(Label batch, int bytes, Runnable task) {
        if (waitingBytes > heapShare.of(MOST_WAITING_BYTES)) return false;
        waitingBytes += bytes + WAITER_BYTES;
        var all = new Countdown(() -> {
            waitingBytes -= bytes + WAITER_BYTES;
            task.run();
        });
        for (long page = Page.of(batch.firstWindow()); page <= Page.of(batch.lastWindow()); page++)
            bringAround(page, batch, all.add());
        all.run();
        return true;
    }

    /** Most old batches are new here, so an outline is tried first. Many sources' short resends share the whole page. */
    private void bringAround(long page, Label batch, Runnable task) {
        Runnable orWhole = () -> {
            if (index.hasAround(page, batch)) task.run();
            else withWhole(page, FOR_SAVING, task);
        };
        if (index.hasAround(page, batch)) task.run();
        else if (Page.of(batch.lastWindow()) - Page.of(batch.firstWindow()) + 1 >= PageIndex.CACHED_OLD_PAGES)
            lane(FOR_SAVING).add(page, task).outline().add(batch);
        else withOutlines(page, page, FOR_SAVING, orWhole);
    }

    private Lane lane(Loop.Priority priority) {
        return lanes.computeIfAbsent(priority, Lane::new);
    }

    private final class Lane {
        private final Loop.Priority priority;
        private final LinkedHashMap<Long, Wish> wishes = new LinkedHashMap<>();
        private boolean isBusy;

        Lane(Loop.Priority priority) {
            this.priority = priority;
        }

        Wish add(long page, Runnable task) {
            if (!isBusy) loop.defer(this::readNext);
            isBusy = true;
            Wish wish = wishes.computeIfAbsent(page, _ -> new Wish());
            wish.tasks.add(task);
            return wish;
        }

        private void readNext() {
            Map.Entry<Long, Wish> first = wishes.firstEntry();
            if (first == null) {
                isBusy = false;
                return;
            }
            long page = first.getKey();
            Wish wish = first.getValue();
            wishes.remove(page);
            if (isMet(page, wish)) {
                end(page, wish);
                return;
            }
            PageRead read = index.beginRead(loop, page, wish.whole, wish.subjects);
            loop.offload(priority, read::run, result -> {
                index.endRead(read, result);
                end(page, wish);
            });
        }

        private void end(long page, Wish wish) {
            wish.tasks.forEach(Runnable::run);
            // Those who asked during the read.
            if (wishes.get(page) instanceof Wish later && isMet(page, later)) {
                wishes.remove(page);
                later.tasks.forEach(Runnable::run);
            }
            index.trimOldPages();
            loop.defer(this::readNext);
        }

        private boolean isMet(long page, Wish wish) {
            if (wish.whole) return index.hasWhole(page);
            return index.hasOutline(page) && wish.outline().stream().allMatch(batch -> index.hasAround(page, batch));
        }
    }

    /** Runs a task once it has been run itself, and once more for each {@link #add}. */
    private static final class Countdown implements Runnable {
        private final Runnable task;
        private int left = 1;

        Countdown(Runnable task) {
            this.task = task;
        }

        Runnable add() {
            left++;
            return this;
        }

        @Override
        public void run() {
            if (--left == 0) task.run();
        }
    }
}
