package dev.braid.replica.run;

import java.util.List;
import java.util.function.Consumer;

/**
 * Takes in a run's input as live traffic, in step with its donors, from when their snapshot is asked for until the run is
 * on time. That is what the replica will cost from then on anyway. Fetched afterwards, the same frames would have to be
 * divided again at every producer, and would come at the pace of the slowest link's catch-up.
 */
public final class Prefetch {
    /** An input that is further behind the donors can't keep up, or has found no room, and goes on as catch-up. */
    private static final int MOST_TRAILING_WINDOWS = 6;

    private final Assignment assignment;
    private final List<ZoneInput> inputs;
    private final int snapshotWindows;
    private boolean gone;

    /** {@code snapshotWindows} of input weigh as much as the snapshot, and may be held however large they are. */
    public Prefetch(Assignment assignment, long from, int snapshotWindows, Consumer<String> disputed) {
        this.assignment = assignment;
        this.snapshotWindows = snapshotWindows;
        inputs = assignment.openInputs(from, new ZoneInput.Listener() {
            @Override
            public void arrived(ZoneInput input) {}

            @Override
            public void gone(long window) {
                gone = true;
            }

            @Override
            public void disputed(String reason) {
                disputed.accept(reason);
            }
        });
        connect();
    }

    /** Follows the catalog. */
    public void connect() {
        inputs.forEach(assignment::connect);
    }

    /** Call often, with the window that the donors have reached. */
    public void follow(long front) {
        long heldBytes = inputs.stream().mapToLong(ZoneInput::heldBytes).sum();
        boolean roomy = heldBytes < assignment.context.budget().flowingBytes();
        for (ZoneInput input : inputs) {
            boolean keepsUp = input.fetchedBefore() >= front - MOST_TRAILING_WINDOWS;
            input.keepLive(keepsUp);
            if (keepsUp && (roomy || input.fetchedBefore() - input.window() < snapshotWindows))
                input.allowBefore(Math.min(front + InputBudget.LIVE_WINDOWS, assignment.limit()));
        }
    }

    public void close() {
        inputs.forEach(ZoneInput::close);
    }

    /** The first window of which some input has not come. */
    long fetchedBefore() {
        return inputs.stream().mapToLong(ZoneInput::fetchedBefore).min().orElse(0);
    }

    /** Whether it can feed a run that starts at this window. A stream says only once that its window is gone. */
    boolean canFeed(long window) {
        return !gone && inputs.stream().allMatch(input -> input.window() <= Math.max(window, input.firstWindow));
    }

    /** The snapshot may be of a later window than was asked for. */
    List<ZoneInput> handOver(long window, ZoneInput.Listener run) {
        for (ZoneInput input : inputs) {
            input.listen(run);
            while (input.window() < window) input.skip();
        }
        return inputs;
    }

    /** Leaves the inputs to the run's own pace. */
    void end() {
        for (ZoneInput input : inputs) input.keepLive(false);
    }
}
