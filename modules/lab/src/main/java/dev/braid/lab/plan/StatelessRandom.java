package dev.braid.lab.plan;

/** Randomness with no state, so that any machine can roll the same number again. */
public final class StatelessRandom {
    private StatelessRandom() {}

    /** SplitMix64's output for the given position in the sequence that the seed names. */
    public static long roll(long seed, long position) {
        long z = seed + (position + 1) * 0x9e3779b97f4a7c15L;
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    /** From 0 up to the bound, decided by the roll's high bits. */
    public static int below(long roll, int bound) {
        return (int) (((roll >>> 32) * bound) >>> 32);
    }

    public static boolean hits(long roll, double pct) {
        return (roll >>> 40) < pct * ((1 << 24) / 100.0);
    }
}
