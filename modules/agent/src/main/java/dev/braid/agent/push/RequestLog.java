package dev.braid.agent.push;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.agent.files.CheckedEntries;
import dev.braid.agent.formats.SampleId;
import dev.braid.client.Directories;
import dev.braid.client.Parcel;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** On disk: how far each recent request has come, each series' last samples, and the one parcel whose fate may be open. */
final class RequestLog implements AutoCloseable {
    private static final int MOST_REQUESTS = 250_000;

    /** The file is rewritten when it has doubled, and grown by at least this. */
    private static final long SLACK_BYTES = 16 << 20;

    private static final int SAMPLES_IN_AN_ENTRY = 1 << 16;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The rows of a request that are in a parcel. */
    record Part(Digest request, byte[] message, int from, int to) {}

    /** It has the requests themselves, since their senders need not come back together. */
    record Open(Parcel.Label label, List<Part> parts) {}

    /** A request's first rows are done with. Those of them that are not {@code skipped} are saved. */
    record Progress(int rows, int skipped) {
        static final Progress NONE = new Progress(0, 0);
    }

    private final Path outcomes;
    private final Path parcel;
    private final Map<Digest, Progress> requests = new LinkedHashMap<>();
    private final SeenSamples seen = new SeenSamples();
    private final FileChannel lock;
    private long rewrittenBytes;

    RequestLog(Path directory) throws IOException {
        outcomes = directory.resolve("outcomes");
        parcel = directory.resolve("parcel");
        lock = FileChannel.open(
                directory.resolve("requests.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another agent is using " + directory + "; give each its own source name");
        }
        Path ofRelease07 = directory.resolve("requests");
        if (Files.exists(ofRelease07))
            for (var in = new WireReader(Files.readAllBytes(ofRelease07));
                    in.remaining() >= 2 * Long.BYTES + Integer.BYTES; )
                remember(in.digest(), new Progress(in.i32(), 0));
        if (Files.exists(outcomes)) CheckedEntries.read(outcomes, this::readEntry);
        // A power loss may have torn the last entry, whose parcel is then still open.
        rewrite();
        Files.deleteIfExists(ofRelease07);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    Progress progressOf(Digest request) {
        return requests.getOrDefault(request, Progress.NONE);
    }

    boolean isSaved(SampleId sample) {
        return seen.has(sample);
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
        replace(parcel, file -> file.write(out.array(), 0, out.size()));
    }

    /** Call it once all of the open parcel has its receipts. */
    void finish(Map<Digest, Progress> progress, List<SampleId> saved) throws IOException {
        progress.forEach(this::remember);
        saved.forEach(seen::add);
        write(outcomes, true, file -> writeEntry(progress, saved, file));
        if (Files.size(outcomes) > 2 * rewrittenBytes + SLACK_BYTES) rewrite();
        Files.delete(parcel);
    }

    /** A parcel can be finished twice, and the first time counts. */
    private void remember(Digest request, Progress progress) {
        requests.merge(request, progress, (known, _) -> progress.rows > known.rows ? progress : known);
        if (requests.size() > MOST_REQUESTS)
            requests.remove(requests.keySet().iterator().next());
    }

    private void rewrite() throws IOException {
        replace(outcomes, file -> {
            var samples = new ArrayList<SampleId>();
            seen.forEach(sample -> {
                samples.add(sample);
                if (samples.size() < SAMPLES_IN_AN_ENTRY) return;
                writeEntry(Map.of(), samples, file);
                samples.clear();
            });
            writeEntry(requests, samples, file);
        });
        rewrittenBytes = Files.size(outcomes);
    }

    private static void writeEntry(Map<Digest, Progress> progress, List<SampleId> saved, OutputStream file)
            throws IOException {
        WireWriter out = new WireWriter().varint(progress.size());
        progress.forEach((request, its) -> out.digest(request).varint(its.rows).varint(its.skipped));
        for (SampleId sample : saved) out.i64(sample.series()).i64(sample.point());
        CheckedEntries.write(out.toBytes(), file);
    }

    private void readEntry(byte[] entry) {
        var in = new WireReader(entry);
        for (long left = in.varint(); left > 0; left--)
            remember(in.digest(), new Progress((int) in.varint(), (int) in.varint()));
        while (in.remaining() > 0) seen.add(new SampleId(in.i64(), in.i64()));
    }

    private interface Content {
        void writeTo(OutputStream file) throws IOException;
    }

    private static void replace(Path file, Content content) throws IOException {
        Path draft = Path.of(file + ".draft");
        write(draft, false, content);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Directories.syncNames(file.resolveSibling("."));
    }

    private static void write(Path file, boolean appends, Content content) throws IOException {
        try (var out = new FileOutputStream(file.toFile(), appends)) {
            content.writeTo(out);
            out.getFD().sync();
        }
    }
}
