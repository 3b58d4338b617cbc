package dev.braid.client;

import dev.braid.frame.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * A receipt, and what else came with it.
 *
 * @param rejectedRows the position in the request of each row that the receipt rejects
 */
record Answer(Receipt receipt, List<Integer> rejectedRows) {
    /** A receipt for each of the batches whose rows the request had, in their order. */
    List<Receipt> receiptsOf(List<Batch> parts) {
        if (parts.size() == 1) return List.of(receipt);
        var receipts = new ArrayList<Receipt>(parts.size());
        int end = 0;
        int rejection = 0;
        for (Batch part : parts) {
            int first = rejection;
            end += part.rowCount();
            while (rejection < rejectedRows.size() && rejectedRows.get(rejection) < end) rejection++;
            List<String> rejected = receipt.rejected().subList(first, rejection);
            receipts.add(new Receipt(
                    part.rowCount() - rejected.size(), receipt.lateWindows(), rejected, receipt.openFrom()));
        }
        return receipts;
    }
}
