package dev.braid.agent;

import dev.braid.client.Receipt;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Batch;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;

/** Tells the user how sending goes: every five seconds, and at the end. */
final class Progress implements StreamWriter.Listener {
    private static final long EVERY_NANOS = 5_000_000_000L;

    private final Consumer<String> log;
    private final AtomicLong read = new AtomicLong();
    private long saved;
    private long lateBatches;
    private long rejected;
    private long reportedAt = System.nanoTime();
    private volatile Supplier<String> place = () -> "";

    Progress(Consumer<String> log) {
        this.log = log;
    }

    /** Wraps a file, so that reports can say how far into it the reading is. */
    InputStream watch(Path file) throws IOException {
        long size = Files.size(file);
        var position = new AtomicLong();
        place = () -> size == 0 ? "" : " (" + 100 * position.get() / size + "% of " + file.getFileName() + " read)";
        return new FilterInputStream(Files.newInputStream(file)) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                position.addAndGet(Math.max(0, count));
                return count;
            }
        };
    }

    void rowSent() {
        read.incrementAndGet();
    }

    @Override
    public synchronized void saved(Batch batch, Receipt receipt) {
        saved += receipt.saved();
        if (batch.rowCount() > 0 && !receipt.lateWindows().isEmpty()) lateBatches++;
        if (rejected == 0 && !receipt.rejected().isEmpty())
            log.accept("a row was rejected: " + receipt.rejected().getFirst());
        rejected += receipt.rejected().size();
        reportIfDue(this::summary);
    }

    @Override
    public synchronized void delayed(IOException cause) {
        String reason = cause instanceof SSLHandshakeException && cause.getCause() instanceof CertificateException
                ? "a node's certificate is not trusted; it must be current, name that host, and be signed by one in --ca"
                : cause.getMessage();
        reportIfDue(() -> summary() + "; still trying after: " + reason);
    }

    synchronized String summary() {
        return read + " rows sent, " + saved + " saved" + (rejected == 0 ? "" : ", " + rejected + " rejected")
                + (lateBatches == 0 ? "" : ", " + lateBatches + " batches late") + place.get();
    }

    private void reportIfDue(Supplier<String> report) {
        if (System.nanoTime() - reportedAt < EVERY_NANOS) return;
        reportedAt = System.nanoTime();
        log.accept(report.get());
    }
}
