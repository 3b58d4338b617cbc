package dev.braid.history.rows;

import dev.braid.history.store.Span;
import dev.braid.ingest.Absences;
import dev.braid.ingest.Absences.Stretch;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a replay needs to know of a piece, besides its rows. It is in the file's footer. */
final class PieceNotes {
    /**
     * A row group.
     *
     * @param arrivals the windows in which its rows arrived
     * @param late those to which its late rows belong
     */
    record Group(Span arrivals, Span late) {}

    final List<Group> groups = new ArrayList<>();
    /** By the window in which they were sealed. */
    final NavigableMap<Long, Absences> absences = new TreeMap<>();

    static PieceNotes decode(byte[] bytes) {
        var in = new WireReader(bytes);
        var notes = new PieceNotes();
        notes.groups.addAll(in.list(_ -> new Group(Span.read(in), Span.read(in))));
        while (in.remaining() > 0)
            notes.absences.put(in.varint(), new Absences(in.list(PieceNotes::read), in.list(PieceNotes::read)));
        return notes;
    }

    byte[] encode() {
        WireWriter out = new WireWriter()
                .list(
                        groups,
                        (to, group) -> group.late().writeTo(group.arrivals().writeTo(to)));
        absences.forEach((window, its) ->
                out.varint(window).list(its.gaps(), PieceNotes::write).list(its.filled(), PieceNotes::write));
        return out.toBytes();
    }

    /** A backlog's batches become one stretch. */
    void add(long window, Absences its) {
        if (its.equals(Absences.NONE)) return;
        var filled = new ArrayList<Stretch>();
        for (Stretch next : its.filled().stream()
                .sorted(Comparator.comparing(Stretch::source).thenComparingLong(Stretch::from))
                .toList()) {
            boolean continues = !filled.isEmpty()
                    && filled.getLast().source().equals(next.source())
                    && filled.getLast().until() == next.from();
            filled.add(
                    continues ? new Stretch(next.source(), filled.removeLast().from(), next.until()) : next);
        }
        absences.put(window, new Absences(its.gaps(), filled));
    }

    private static Stretch read(WireReader in) {
        String source = in.text();
        long from = in.signedVarint();
        return new Stretch(source, from, from + in.varint());
    }

    private static void write(WireWriter out, Stretch stretch) {
        out.text(stretch.source()).signedVarint(stretch.from()).varint(stretch.until() - stretch.from());
    }
}
