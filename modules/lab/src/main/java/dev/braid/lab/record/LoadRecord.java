package dev.braid.lab.record;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * What one host's sources sent. Rows can be made again, so it holds only how many batches there were, and those whose
 * receipts were not the usual. Receipt times are as {@link ReceiptTimes} encodes them.
 */
public record LoadRecord(
        String host,
        long firstWindow,
        long endMillis,
        List<Sent> sources,
        SortedMap<Long, byte[]> receiptMicros,
        SortedMap<Long, Long> savedRowsBySecond,
        long requests,
        long exportedBatches,
        SortedMap<Long, Integer> lag,
        List<Finding> findings) {

    public LoadRecord withExport(long batches, List<Finding> found) {
        return new LoadRecord(
                host, firstWindow, endMillis, sources, receiptMicros, savedRowsBySecond, requests, batches, lag, found);
    }

    /** The late windows are by batch, and the attempts by late window. Nobody knows whether a batch with no receipt was saved. */
    public record Sent(
            int source,
            int batches,
            boolean saidLast,
            long openFrom,
            Map<Integer, List<Long>> lateWindows,
            Map<Long, String> lateAttempts,
            List<Integer> withoutReceipt) {

        public List<Long> lateWindowsOf(int batch) {
            return lateWindows.getOrDefault(batch, List.of());
        }
    }
}
