package dev.braid.history.keep;

import dev.braid.history.job.Job;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What one archive should hold. */
public interface Holding {
    /** A node may hear late that a retention has grown. */
    long EXPIRY_SLACK_WINDOWS = 30;

    Shelf shelf();

    /** The part that this node can no longer make by itself. */
    Span onlyFromPeers();

    /** Files of earlier versions don't count. */
    long firstVersion();

    Span validPart(Piece piece);

    /** Writes the part of a piece that lies in a span. False if an engine must do that. */
    default boolean cut(Piece piece, Path whole, Span span, Path part) throws IOException {
        return false;
    }

    Job.Kind kind();

    /** The columns by which a file is sorted before the time. */
    List<String> keys();
}
