package dev.braid.ingest.store;

import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the finished segments' checksums on another thread, so that damage is found and repaired while a peer still has a
 * good copy. It goes round the log at twice the pace of time, so each record is checked about twice while it is kept.
 */
public final class Scrubber {
    private static final int LEAST_STEP_BYTES = 16 << 10, MOST_STEP_BYTES = 64 << 20;

    private record Gap(int from, int until) {}

    private record Findings(List<Gap> gaps, int next) {}

    private final Loop loop;
    private final Store store;
    private long segmentNumber;
    private int position;
    private boolean running;

    public Scrubber(Loop loop, Store store) {
        this.loop = loop;
        this.store = store;
    }

    /** Call it once a second. The store notes what is damaged. */
    public void step(long keptWindows) {
        Segment segment = running ? null : store.finishedFrom(segmentNumber);
        if (segment == null) {
            if (!running) segmentNumber = position = 0;
            return;
        }
        int from = segment.number == segmentNumber ? position : 0;
        int bytes = Math.clamp(2 * store.bytes() / Math.max(1, keptWindows), LEAST_STEP_BYTES, MOST_STEP_BYTES);
        RecordFile records = segment.openAgain();
        // The file ends with the position of its footer, which is no record.
        int end = (int) records.file().size() - Integer.BYTES;
        running = true;
        loop.offload(Loop.Priority.BACKGROUND, () -> check(records, from, Math.min(end, from + bytes), end), found -> {
            records.file().close();
            running = false;
            segmentNumber = found.next < end ? segment.number : segment.number + 1;
            position = found.next < end ? found.next : 0;
            for (Gap gap : found.gaps) store.noteDamage(segment, gap.from, gap.until);
        });
    }

    private static Findings check(RecordFile records, int from, int until, int end) {
        var gaps = new ArrayList<Gap>();
        int at = from;
        while (at < until) {
            int length = records.intactLength(at);
            if (length > 0) {
                at += RecordFile.HEADER_BYTES + length;
                continue;
            }
            int start = at;
            do at = records.skipZeros(at + 1);
            while (at < end && records.intactLength(at) == 0);
            gaps.add(new Gap(start, at));
        }
        return new Findings(gaps, at);
    }
}
