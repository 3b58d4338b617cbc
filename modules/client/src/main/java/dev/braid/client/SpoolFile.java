package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.wire.MalformedException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The name and the bytes of one cut in a {@link Spool}. The name is {@code FROM-UNTIL.TAG.crc-CHECKSUM.KIND}, and sorts by time. Up to
 * release 0.7 it had no checksum. That is in the name so that no damage can make a file pass for one of those.
 */
final class SpoolFile {
    private static final String SINGLE = ".batch";

    /** Relayed batches and then the writer's own, each after its length. They go in one request. */
    private static final String JOINED = ".relay";

    /** The same from an earlier release, which sent a request for each. Some may be saved already, so they go on so. */
    private static final String APART = ".batches";

    /** A carrier's batch, in the same form. */
    private static final String CARRIED = ".late";

    private static final Pattern SPAN = Pattern.compile("([0-9]{16})-([0-9]{16})\\.");
    private static final Pattern CHECKSUM = Pattern.compile("\\.crc-([0-9a-f]{8})\\.");

    final String name;
    final byte[] bytes;

    private SpoolFile(String stem, List<Batch> batches, String kind) {
        bytes = kind.equals(SINGLE) ? batches.getFirst().bytes() : joined(batches);
        name = stem + ".crc-" + checksum(bytes) + kind;
    }

    /**
     * @param batches of which the writer's own is the last
     * @param run tells this file from any that another run has made for the same time
     */
    static SpoolFile of(List<Batch> batches, String run) {
        Batch own = batches.getLast();
        return new SpoolFile(
                "%016d-%016d.%s".formatted(own.from(), own.until(), run),
                batches,
                batches.size() == 1 ? SINGLE : JOINED);
    }

    /** For a batch of {@link LateRows}, which the writer took after that time. */
    static SpoolFile carried(List<Batch> parts, long after) {
        Batch own = parts.getLast();
        return new SpoolFile("%016d-%<016d.%016d.%s".formatted(after, own.from(), own.source()), parts, CARRIED);
    }

    /** It throws {@link MalformedException} for a damaged file. */
    static List<Batch> read(Path file) throws IOException {
        var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        Matcher expected = CHECKSUM.matcher(file.getFileName().toString());
        if (expected.find() && !expected.group(1).equals(checksum(bytes.array())))
            throw new MalformedException(file + " is damaged");
        if (file.toString().endsWith(SINGLE)) return List.of(Batch.decode(bytes.array()));
        var batches = new ArrayList<Batch>();
        do {
            int length = bytes.remaining() < Integer.BYTES ? -1 : bytes.getInt();
            if (length < 0 || length > bytes.remaining()) throw new MalformedException(file + " is cut short");
            byte[] batch = new byte[length];
            bytes.get(batch);
            batches.add(Batch.decode(batch));
        } while (bytes.hasRemaining());
        return batches;
    }

    static long fromOf(Path file) {
        return timeOf(file, 1, Long.MAX_VALUE);
    }

    static long untilOf(Path file) {
        return timeOf(file, 2, 0);
    }

    static boolean isUnsent(Path file) {
        return Stream.of(SINGLE, JOINED, APART, CARRIED).anyMatch(file.toString()::endsWith);
    }

    static boolean isCarried(Path file) {
        return file.toString().endsWith(CARRIED);
    }

    static boolean goesApart(Path file) {
        return file.toString().endsWith(APART);
    }

    /** A power loss before a file's sync can leave its name, with no bytes or with zeros. */
    static boolean isUnwritten(Path file) throws IOException {
        try (var bytes = new BufferedInputStream(Files.newInputStream(file))) {
            int next = 0;
            while (next == 0) next = bytes.read();
            return next < 0;
        }
    }

    private static long timeOf(Path file, int group, long otherwise) {
        Matcher span = SPAN.matcher(file.getFileName().toString());
        return span.lookingAt() ? Long.parseLong(span.group(group)) : otherwise;
    }

    private static byte[] joined(List<Batch> batches) {
        var joined = ByteBuffer.allocate(batches.stream()
                .mapToInt(batch -> Integer.BYTES + batch.bytes().length)
                .sum());
        for (Batch batch : batches) joined.putInt(batch.bytes().length).put(batch.bytes());
        return joined.array();
    }

    private static String checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }
}
