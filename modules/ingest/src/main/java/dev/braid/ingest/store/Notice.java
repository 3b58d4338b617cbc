package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/**
 * Late batches of one stream, saved once more in a window that is still open. It is copied and sealed like a one-off, and
 * they <i>arrive</i> in the first window whose seal has a notice of them. It carries their rows, so those are kept and read with
 * that window, however old they are. In the log it shares their bytes. A large batch has a notice to itself.
 *
 * @param checkedBefore none of them arrived before this window
 */
public record Notice(long checkedBefore, List<Late> batches) {
    /** The high half of every notice's key, by which a member tells from a seal that it lacks one. */
    public static final long TAG = 0x4c61_7465_526f_7773L;
    /** No stream has a space in its name. */
    private static final String PREFIX = "late ";

    /** A stored batch, and the windows that it missed. */
    public record Late(Digest key, long from, long until, List<Long> windows, Content content) {}

    /** The name under which a stream's notices are filed, so that its own readers pass over them. */
    public static String streamOf(String stream) {
        return PREFIX + stream;
    }

    public static Digest key(long id) {
        return new Digest(TAG, id);
    }

    public static Label label(String stream, long id, long stampMillis) {
        var source = new SourceId(streamOf(stream), "");
        return new Label(
                Label.Kind.BATCH,
                key(id),
                source,
                stampMillis,
                stampMillis + 1,
                true,
                Label.Era.PRESENT,
                null,
                Marks.NONE);
    }

    public static boolean is(Label label) {
        return label.key().high() == TAG
                && label.kind() == Label.Kind.BATCH
                && label.source().stream().startsWith(PREFIX);
    }

    public static Notice decode(Content content) {
        var in = new WireReader(content.head());
        var header = new WireReader(in.bytes());
        return new Notice(
                header.varint(),
                header.list(_ -> new Late(
                        header.digest(),
                        header.varint(),
                        header.varint(),
                        header.list(WireReader::varint),
                        new Content(in.raw(header.bounded(in.remaining())), content.pieces()))));
    }

    public Content encode() {
        WireWriter out = header();
        for (Late late : batches) out.raw(late.content.head());
        return new Content(out.toBytes(), batches.getLast().content.pieces());
    }

    /** All that comes before the batches' bytes. */
    WireWriter header() {
        WireWriter header = new WireWriter()
                .varint(checkedBefore)
                .list(
                        batches,
                        (out, late) -> out.digest(late.key)
                                .varint(late.from)
                                .varint(late.until)
                                .list(late.windows, WireWriter::varint)
                                .varint(late.content.head().length));
        return new WireWriter().bytes(header.toBytes());
    }

    /** What goes into the log ahead of a notice that has this label. */
    List<Label> mentions(Label own) {
        String stream = own.source().stream().substring(PREFIX.length());
        return batches.stream()
                .map(late -> new Mention(late.key, own.key().low(), Windows.of(own.from()))
                        .label(stream, late.from, late.until))
                .toList();
    }
}
