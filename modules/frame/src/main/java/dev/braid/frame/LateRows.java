package dev.braid.frame;

import java.util.List;

/**
 * The rows of a batch that missed their own windows.
 *
 * @param windows those windows, in order
 */
public record LateRows(Batch batch, List<Long> windows) {
    /** Those of them whose own windows are before this one. */
    public LateRows before(long window) {
        return new LateRows(batch, windows.stream().filter(own -> own < window).toList());
    }

    /** The same rows, by {@link Batch#parts source}. */
    public List<LateRows> parts() {
        return batch.parts().stream().map(part -> new LateRows(part, windows)).toList();
    }
}
