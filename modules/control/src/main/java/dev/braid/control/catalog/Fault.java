package dev.braid.control.catalog;

import java.util.function.Consumer;

/** An exception in the placer's own work. That only reads and drafts, so it can be left undone, while the next placer would meet it again. */
public record Fault(String work, Throwable cause) {
    /** Does some work that touches no disk, and says whether it came to its end. */
    public static boolean contain(String work, Runnable step, Consumer<Fault> failed) {
        try {
            step.run();
            return true;
        } catch (RuntimeException | StackOverflowError | AssertionError cause) {
            failed.accept(new Fault(work, cause));
            return false;
        }
    }

    public Refusal asRefusal() {
        return cause instanceof Refusal refusal
                ? refusal
                : new Refusal(500, work + " failed, so nothing was changed: " + cause);
    }
}
