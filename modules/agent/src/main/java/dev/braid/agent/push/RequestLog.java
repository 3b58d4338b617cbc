package dev.braid.agent.push;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.Directories;
import dev.braid.client.Parcel;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** On disk: how many of each recent request's rows are saved, and the one parcel whose fate may be open. */
final class RequestLog implements AutoCloseable {
    private static final int MOST_REQUESTS = 250_000;

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** The rows of a request that are in a parcel. */
    record Part(Digest request, byte[] message, int from, int to) {}

    /** It has the requests themselves, since their senders need not come back together. */
    record Open(Parcel.Label label, List<Part> parts) {}

    private final Path counts;
    private final Path parcel;
    private final Map<Digest, Integer> savedRows = new LinkedHashMap<>();
    private final FileChannel lock;
    private int entriesInFile;

    RequestLog(Path directory) throws IOException {
        counts = directory.resolve("requests");
        parcel = directory.resolve("parcel");
        lock = FileChannel.open(
                directory.resolve("requests.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another agent is using " + directory + "; give each its own source name");
        }
        if (Files.exists(counts))
            for (var in = new WireReader(Files.readAllBytes(counts)); in.remaining() >= ENTRY_BYTES; )
                remember(in.digest(), in.i32());
        // A power loss may have torn the last count, which the parcel's file then still has.
        compact();
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private void compact() throws IOException {
        var out = new WireWriter();
        savedRows.forEach((request, rows) -> out.digest(request).i32(rows));
        replace(counts, out);
        entriesInFile = savedRows.size();
    }

    int savedRows(Digest request) {
        return savedRows.getOrDefault(request, 0);
    }

    @Nullable
    Open open() throws IOException {
        if (Files.notExists(parcel)) return null;
        var in = new WireReader(Files.readAllBytes(parcel));
        return new Open(
                JSON.readValue(in.bytes(), Parcel.Label.class),
                in.list(_ -> new Part(in.digest(), in.bytes(), in.i32(), in.i32())));
    }

    /** Call it before any of the parcel is sent. */
    void begin(Open open) throws IOException {
        var out = new WireWriter().bytes(JSON.writeValueAsBytes(open.label));
        out.list(
                open.parts,
                (_, part) -> out.digest(part.request)
                        .bytes(part.message)
                        .i32(part.from)
                        .i32(part.to));
        replace(parcel, out);
    }

    /** Call it once all of the parcel is saved. */
    void finish(Open open) throws IOException {
        var out = new WireWriter();
        for (Part part : open.parts) {
            remember(part.request, part.to);
            out.digest(part.request).i32(part.to);
        }
        write(counts, out, true);
        entriesInFile += open.parts.size();
        if (entriesInFile > 2 * MOST_REQUESTS) compact();
        Files.delete(parcel);
    }

    private void remember(Digest request, int rows) {
        savedRows.merge(request, rows, Math::max);
        if (savedRows.size() > MOST_REQUESTS)
            savedRows.remove(savedRows.keySet().iterator().next());
    }

    private static void replace(Path file, WireWriter content) throws IOException {
        Path draft = Path.of(file + ".draft");
        write(draft, content, false);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Directories.syncNames(file.resolveSibling("."));
    }

    private static void write(Path file, WireWriter content, boolean appends) throws IOException {
        try (var out = new FileOutputStream(file.toFile(), appends)) {
            out.write(content.array(), 0, content.size());
            out.getFD().sync();
        }
    }
}
