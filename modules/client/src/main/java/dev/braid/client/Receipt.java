package dev.braid.client;

import java.util.List;

/**
 * Proof that two machines have a batch on disk. Its rows in the late windows are saved, but count in no result.
 *
 * @param openFrom the site waits for this source from this time on, if it covers it without gaps
 */
public record Receipt(int saved, List<Long> lateWindows, List<String> rejected, long openFrom) {}
