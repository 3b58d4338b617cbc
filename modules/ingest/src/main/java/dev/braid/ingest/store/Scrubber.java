package dev.braid.ingest.store;

import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the finished segments' checksums on another thread, so that damage is found and repaired while a peer still has a
 * good copy. It goes round the log at twice the pace of time, so each record is checked about twice while it is kept.
 */
public final class Scrubber {
    private static final int LEAST_STEP_BYTES = 16 << 10, MOST_STEP_BYTES = 64 << 20;

    private record Gap(int from, int until) {}

    /** @param lackingPieces the intact records that have a piece which is not */
    private record Findings(List<Gap> gaps, List<Label> lackingPieces, int next) {}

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
            found.lackingPieces.forEach(store::suspect);
        });
    }

    private Findings check(RecordFile records, int from, int until, int end) {
        var gaps = new ArrayList<Gap>();
        var lackingPieces = new ArrayList<Label>();
        int at = from;
        while (at < until) {
            int length = records.intactLength(at);
            if (length > 0) {
                if (isPieced(records, at) && records.read(at) instanceof WireReader body) {
                    body.u8();
                    Label label = Label.read(body);
                    if (!store.pieces().areIntact(Content.read(body))) lackingPieces.add(label);
                }
                at += RecordFile.HEADER_BYTES + length;
                continue;
            }
            int start = at;
            do at = records.skipZeros(at + 1);
            while (at < end && records.intactLength(at) == 0);
            gaps.add(new Gap(start, at));
        }
        return new Findings(gaps, lackingPieces, at);
    }

    private static boolean isPieced(RecordFile records, int position) {
        return records.bytes(position + RecordFile.HEADER_BYTES, 1) instanceof WireReader type
                && type.u8() == Segment.RecordType.PIECED_ENTRY.ordinal();
    }
}
