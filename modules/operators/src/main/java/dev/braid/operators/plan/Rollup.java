package dev.braid.operators.plan;

/**
 * The seconds that a window counts. They are merged into <i>panes</i>, which are named by their first windows.
 * In window W it has those from W - {@code oldest} to W - {@code newest}, except that a bound within a pane moves back to that pane's start.
 * An end in this window or the one before never moves.
 *
 * @param slideWindows it gives rows only if W - {@code oldest} is a multiple of this
 * @param offset from which those multiples and the panes are counted
 */
public record Rollup(int oldest, int newest, int paneWindows, int slideWindows, int offset) {
    public static Rollup bySeconds(int oldest, int newest) {
        return new Rollup(oldest, newest, 1, 1, 0);
    }

    public long paneOf(long window) {
        return window - Math.floorMod(window - offset, paneWindows);
    }

    public boolean givesRowsIn(long window) {
        return Math.floorMod(window - oldest - offset, slideWindows) == 0;
    }

    /** The first pane that counts in this window or a later one. */
    public long keptFrom(long window) {
        long start = window - oldest;
        return paneOf(start + Math.floorMod(offset - start, slideWindows));
    }

    /** The first pane that doesn't count whole in a window. */
    public long wholeBefore(long window) {
        return paneOf(window + 1 - Math.max(1, newest));
    }

    /** Whether the pane that is still growing counts. */
    public boolean countsOpenPane() {
        return newest <= 1;
    }

    /** Whether its bounds can lie within panes. */
    public boolean rounds() {
        return slideWindows % paneWindows != 0 || (oldest + 1 - newest) % paneWindows != 0;
    }

    /** How many earlier windows can count. */
    public long reach() {
        return rounds() ? oldest + paneWindows - 1L : oldest;
    }

    /** The same rows, so many windows later. */
    public Rollup delayed(int windows) {
        return new Rollup(oldest + windows, newest + windows, paneWindows, slideWindows, offset);
    }
}
