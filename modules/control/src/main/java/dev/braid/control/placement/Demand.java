package dev.braid.control.placement;

/**
 * What one replica of a partition was measured to need.
 *
 * @param cores its seconds of work in a second
 * @param inputMegabytes in a second
 */
public record Demand(double cores, double stateMegabytes, double inputMegabytes) {
    static final Demand NONE = new Demand(0, 0, 0);

    /** Stages may have half of a core, and half of a heap. */
    static final double CAPACITY = 0.5;

    /** One slow machine says nothing of the work, and a twin that is catching up nothing of the state. */
    public Demand withTwin(Demand twin) {
        return new Demand(
                Math.min(cores, twin.cores),
                Math.max(stateMegabytes, twin.stateMegabytes),
                Math.max(inputMegabytes, twin.inputMegabytes));
    }

    Demand plus(double share, Demand other) {
        return new Demand(
                cores + share * other.cores,
                stateMegabytes + share * other.stateMegabytes,
                inputMegabytes + share * other.inputMegabytes);
    }
}
