package dev.braid.results;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** How far this node has ever let a version's windows expire. It is on disk only once the retention no longer tells. */
final class ExpiryMark {
    private final AtomicFile file;
    private long before;
    private long stored;

    ExpiryMark(Disk disk, String directory) {
        file = new AtomicFile(disk, directory + "/expired");
        if (file.read() instanceof byte[] bytes) before = stored = new WireReader(bytes).varint();
    }

    long before() {
        return before;
    }

    /** Takes the oldest window that the present retention keeps. */
    void follow(long oldestKept) {
        before = Math.max(before, oldestKept);
        if (oldestKept >= before || before == stored) return;
        stored = before;
        file.write(new WireWriter().varint(before).toBytes(), durable -> {
            if (!durable) stored = 0;
        });
    }
}
