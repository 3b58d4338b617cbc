package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The unsent batches in another run's spool. They go to the site that it records. Its owner may start
 * again at any time, so the spool is locked only while a saved batch is taken out.
 */
public record Leftovers(Path spool, SpoolSite site) {
    /** Returns once all are saved, or their owner is back. Those that can't be saved stay, and it throws for the last of them. */
    public void send(Nodes nodes, String stream, StreamWriter.Listener listener)
            throws IOException, InterruptedException {
        List<URI> shared = nodes.addresses().stream()
                .filter(node -> site.sharesAny(List.of(node)))
                .toList();
        if (shared.isEmpty() || !Spool.whileUnused(spool, () -> {})) return;
        var sender = new BatchSender(
                new Nodes(shared, nodes.token(), nodes.tls()),
                site.site(),
                stream,
                Schema.parse(Spool.columnsIn(spool)));
        Exception failure = null;
        for (Path file : Spool.unsentIn(spool))
            try {
                send(file, sender, listener);
                if (!Spool.whileUnused(spool, () -> Files.deleteIfExists(file))) return;
            } catch (NoSuchFileException _) {
                return;
            } catch (RefusedException | MalformedException e) {
                if (e instanceof RefusedException refusal && !refusal.blamesContent()) throw e;
                failure = e;
            }
        if (failure != null) throw new IOException(failure.getMessage(), failure);
    }

    private static void send(Path file, BatchSender sender, StreamWriter.Listener listener)
            throws IOException, InterruptedException {
        List<Batch> parts = SpoolFile.read(file);
        if (SpoolFile.isCarried(file)) {
            List<Receipt> receipts = LateRows.send(parts, sender, listener::delayed);
            for (int part = 0; part < parts.size(); part++) listener.saved(parts.get(part), receipts.get(part));
            return;
        }
        if (SpoolFile.goesApart(file))
            for (Batch part : parts.subList(0, parts.size() - 1))
                listener.saved(part, sender.relay(part, listener::delayed));
        Batch batch = parts.size() == 1 || SpoolFile.goesApart(file) ? parts.getLast() : Batch.relaying(parts);
        try {
            listener.saved(batch, sender.send(batch, listener::delayed));
        } catch (RefusedException refusal) {
            if (batch.rowCount() > 0 || !refusal.blamesContent()) throw refusal;
        }
    }
}
