package dev.braid.replica.resources;

import dev.braid.operators.CallWatcher;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.Expr;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The calls of users' Java functions that are under way on this node. */
public final class FunctionWatch {
    /** Counted in reviews and not timed, so that a pause of the whole process blames nobody. */
    static final int PATIENCE_REVIEWS = 60;

    private final List<Task> calling = new ArrayList<>();
    private Consumer<List<String>> listener = _ -> {};

    /** The listener hears which functions are being called, on a worker's thread, before that calls one. */
    public synchronized void tell(Consumer<List<String>> changed) {
        listener = changed;
        announce();
    }

    /** Call on the loop once a second. {@code hung} hears of each query whose call doesn't return, and why it must stop. */
    public void review(BiConsumer<QueryCode, String> hung) {
        for (Task task : overdue()) hung.accept(task.code, task.reason());
    }

    <T> T watch(QueryCode code, Supplier<T> work) {
        return new Task(code).watch(work);
    }

    private synchronized List<Task> overdue() {
        var overdue = new ArrayList<Task>();
        for (Task task : calling) {
            task.idleReviews = task.progressed ? 1 : task.idleReviews + 1;
            task.progressed = false;
            if (task.idleReviews != PATIENCE_REVIEWS) continue;
            task.givenUp = true;
            task.interrupt.run();
            overdue.add(task);
        }
        if (!overdue.isEmpty()) announce();
        return overdue;
    }

    private void announce() {
        listener.accept(calling.stream()
                .filter(task -> !task.givenUp)
                .map(task -> task.className + "." + task.function)
                .distinct()
                .toList());
    }

    private final class Task implements CallWatcher {
        private final QueryCode code;
        private volatile String className = "";
        private volatile String function = "";
        private volatile Runnable interrupt = () -> {};
        private volatile boolean progressed;
        private volatile boolean givenUp;
        private volatile boolean isExiting;
        private int idleReviews;

        Task(QueryCode code) {
            this.code = code;
        }

        @Override
        public void enter(Expr.UserCall call, Runnable interrupter) {
            interrupt = interrupter;
            className = call.className();
            function = call.method();
            progressed = true;
            synchronized (FunctionWatch.this) {
                calling.add(this);
                announce();
            }
        }

        /** What an interrupted call returns depends on this machine, so it must not become part of a result. */
        @Override
        public void returned() {
            if (!progressed) progressed = true;
            throwIfGivenUp();
        }

        @Override
        public void leave() {
            synchronized (FunctionWatch.this) {
                calling.remove(this);

                announce();
            }
            throwIfGivenUp();
        }

        @Override
        public void triedToExit() {
            isExiting = true;
        }

        private void throwIfGivenUp() {
            if (givenUp || isExiting) throw new QueryLimitException(reason());
        }

        private String reason() {
            return "a call of the Java function " + function
                    + (isExiting ? " tried to end its node's process" : " did not return within a minute");
        }
    }
}
