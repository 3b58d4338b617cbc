package dev.braid.history.rows;

import dev.braid.cluster.*;
import dev.braid.frame.*;
import dev.braid.history.RawQuestions;
import dev.braid.history.store.*;
import dev.braid.ingest.SealedLog;
import java.nio.file.*;
import java.util.*;
import java.util.stream.LongStream;

/** Writes 400,000 rows a second (11 GB an hour) as a node would, and times questions about them. Arguments: a directory, threads, minutes. */
public class RawSpeed {
    public static void main(String[] arguments) throws Exception {
        int minutes = Integer.parseInt(arguments[2]);
        long start = 1_798_840_800;
        var archives = new Archives(Files.createDirectories(Path.of(arguments[0], "a")));
        archives.belongTo(1);
        var stream = StreamDefinition.withDefaultGraces("s", Measurements.SCHEMA).withRetention(86_400, 0);
        var past = new RowPast(stream, new Trio("a", "a", List.of()), new Site("a", "region-a", null, List.of(), true, List.of(), List.of()), false, Span.ALWAYS, 0, 86_400);
        Archive archive = archives.of(past.shelf());
        if (archive.pieces().isEmpty())
            LongStream.range(0, 3L * minutes).parallel().map(piece -> start + 20 * piece).forEach(from -> {
                try (var piece = new OpenPiece(past, from, archives.newScratch())) {
                    for (long window = from; window < from + 20; window++) piece.add(new SealedLog.SealedWindow(window, Measurements.of(window, 4000), List.of(), 0));
                    piece.finishInto(archive);
                } catch (java.io.IOException e) {
                    throw new java.io.UncheckedIOException(e);
                }
            });
        RawQuestions.time(Path.of(arguments[0]), stream, Integer.parseInt(arguments[1]), minutes);
    }
}
