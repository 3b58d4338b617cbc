package dev.braid.history.rows;

import dev.braid.cluster.*;
import dev.braid.frame.*;
import dev.braid.history.RawQuestions;
import dev.braid.history.store.*;
import dev.braid.ingest.SealedLog;
import java.nio.file.*;
import java.util.*;

/** Times questions about 30 days of one trio's files, which are all links to one of 8 million rows. Arguments: a directory, threads, rows a second. */
public class RawMonth {
    public static void main(String[] arguments) throws Exception {
        int sources = Integer.parseInt(arguments[2]) / 100, seconds = 80_000 / sources;
        long start = 1_798_840_800, count = 30 * 86_400 / seconds;
        var archives = new Archives(Files.createDirectories(Path.of(arguments[0], "a")));
        archives.belongTo(1);
        var stream = StreamDefinition.withDefaultGraces("s", Measurements.SCHEMA).withRetention(31 * 86_400, 0);
        var past = new RowPast(stream, new Trio("a", "a", List.of()), new Site("a", "region-a", null, List.of(), true, List.of(), List.of()), false, Span.ALWAYS, 0, 86_400);
        Archive archive = archives.of(past.shelf());
        if (archive.pieces().isEmpty()) {
            try (var piece = new OpenPiece(past, start, archives.newScratch())) {
                for (long window = start; window < start + seconds; window++) piece.add(new SealedLog.SealedWindow(window, Measurements.of(window, sources), List.of(), 0));
                piece.finishInto(archive);
            }
            Piece first = archive.pieces().getFirst();
            for (long from = start + seconds; from < start + count * seconds; from += seconds) {
                Path link = archive.pathOf(new Piece(new Span(from, from + seconds), 0, first.shape(), first.checksum(), first.format()));
                Files.createDirectories(link.getParent());
                Files.createLink(link, archive.pathOf(first));
            }
        }
        RawQuestions.timeMonth(Path.of(arguments[0]), stream, Integer.parseInt(arguments[1]), count * seconds, 100 * sources);
    }
}
