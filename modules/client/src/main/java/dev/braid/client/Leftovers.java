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
import org.jspecify.annotations.Nullable;

/**
 * The unsent batches in another run's spool. They go just as that run would have sent them, and so reach the same site. Its owner may start
 * again at any time, so the spool is locked only while a saved batch is taken out.
 *
 * @param site the one that its run named or was told
 * @param addresses those of its run
 */
public record Leftovers(Path spool, @Nullable String site, List<URI> addresses) {
    public boolean hasRows() throws IOException {
        for (Path file : Spool.unsentIn(spool))
            try {
                if (Spool.read(file).stream().anyMatch(batch -> batch.rowCount() > 0)) return true;
            } catch (NoSuchFileException | MalformedException _) {
                // Its owner has sent it, or nobody can.
            }
        return false;
    }

    /** Returns once all are saved, or their owner is back. Those that can't be saved stay, and it throws for the last of them. */
    public void send(Nodes nodes, String stream, StreamWriter.Listener listener)
            throws IOException, InterruptedException {
        List<URI> shared = nodes.addresses().stream()
                .filter(node ->
                        addresses.stream().anyMatch(its -> its.getAuthority().equals(node.getAuthority())))
                .toList();
        if (shared.isEmpty() || !Spool.whileUnused(spool, () -> {})) return;
        var sender = new BatchSender(
                new Nodes(shared, nodes.token(), nodes.tls()), site, stream, Schema.parse(Spool.columnsIn(spool)));
        sender.siteName.list(addresses);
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
        List<Batch> parts = Spool.read(file);
        if (Spool.goesApart(file))
            for (Batch part : parts.subList(0, parts.size() - 1))
                listener.saved(part, sender.relay(part, listener::delayed));
        Batch batch = parts.size() == 1 || Spool.goesApart(file) ? parts.getLast() : Batch.relaying(parts);
        try {
            listener.saved(batch, sender.send(batch, listener::delayed));
        } catch (RefusedException refusal) {
            if (batch.rowCount() > 0 || !refusal.blamesContent()) throw refusal;
        }
    }
}
