package dev.braid.platform;

import java.util.function.DoubleSupplier;

/** Where a component reports its figures. Names follow Prometheus, and labels come as name, value, name, value. */
public interface Metrics {
    /** Discards everything. */
    Metrics NONE = new Metrics() {
        @Override
        public Counter counter(String name, String help, String... labels) {
            return _ -> {};
        }

        @Override
        public void gauge(String name, String help, DoubleSupplier value, String... labels) {}

        @Override
        public Timing timing(String name, String help, String... labels) {
            return _ -> {};
        }
    };

    /** A total that only grows. */
    interface Counter {
        void add(long amount);
    }

    /** A distribution of durations. */
    interface Timing {
        void record(long nanos);
    }

    Counter counter(String name, String help, String... labels);

    /** The value is read on the node's own loop, so another may only offer a plain field. Registering the same name and labels again replaces it. */
    void gauge(String name, String help, DoubleSupplier value, String... labels);

    Timing timing(String name, String help, String... labels);
}
