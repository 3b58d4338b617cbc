package dev.braid.operators.expr;

import java.util.function.IntConsumer;

/** A function whose work on one chunk can take much time or memory, and which therefore reports as it goes. */
abstract class ReportingKernel implements Kernel {
    /** Hears of the characters of each text that it makes. */
    IntConsumer made = _ -> {};

    /** See {@link RunContext#progress}. */
    Runnable progress = () -> {};
}
