package dev.braid.simulator.fault;

/** A fault that is in force. Faults are counted by kind; the detail is for the trace. */
record Fault(String kind, String detail, Runnable undo) {
    @Override
    public String toString() {
        return kind + " " + detail;
    }
}
