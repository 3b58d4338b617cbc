package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** The wire forms of answers to forwarded requests. */
final class Outcomes {
    private record RemotePages(ExportOutcome.Pages pages, long sealedBefore, long openFrom, long siteMillis)
            implements ExportOutcome.Pages {
        @Override
        public void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed) {
            pages.next(page, failed);
        }
    }

    private Outcomes() {}

    static WireWriter write(SaveOutcome outcome) {
        var out = new WireWriter(32);
        return switch (outcome) {
            case SaveOutcome.Saved(var late, long openFrom, var earlierRows, var stub) -> {
                out.u8(0).list(late, WireWriter::varint).varint(openFrom).bool(earlierRows.isPresent());
                earlierRows.ifPresent(out::varint);
                yield stub == null ? out.bool(false) : stub.write(out.bool(true));
            }
            case SaveOutcome.Overlaps(long coveredUntil) -> out.u8(1).varint(coveredUntil);
            case SaveOutcome.OutOfTime(var reason, long serverTime) ->
                out.u8(2).text(reason).varint(serverTime);
            case SaveOutcome.Overloaded(var reason) -> out.u8(3).text(reason);
            case SaveOutcome.Unavailable(var reason) -> out.u8(4).text(reason);
        };
    }

    static SaveOutcome readSave(WireReader in) {
        return switch (in.bounded(4)) {
            case 0 ->
                new SaveOutcome.Saved(
                        in.list(WireReader::varint),
                        in.varint(),
                        in.bool() ? OptionalInt.of(in.bounded(Integer.MAX_VALUE)) : OptionalInt.empty(),
                        in.bool() ? Stub.read(in) : null);
            case 1 -> new SaveOutcome.Overlaps(in.varint());
            case 2 -> new SaveOutcome.OutOfTime(in.text(), in.varint());
            case 3 -> new SaveOutcome.Overloaded(in.text());
            default -> new SaveOutcome.Unavailable(in.text());
        };
    }

    /** An open export travels as the id under which its pages can be asked for. */
    static WireWriter write(ExportOutcome outcome, long id) {
        var out = new WireWriter(32);
        return switch (outcome) {
            case ExportOutcome.Pages pages ->
                out.u8(0)
                        .i64(id)
                        .i64(pages.sealedBefore())
                        .i64(pages.openFrom())
                        .i64(pages.siteMillis());
            case ExportOutcome.NotYet(var reason) -> out.u8(1).text(reason);
            case ExportOutcome.Gone(long oldest) -> out.u8(2).varint(oldest);
        };
    }

    static ExportOutcome readExport(WireReader in, LongFunction<ExportOutcome.Pages> pages) {
        return switch (in.bounded(2)) {
            case 0 -> new RemotePages(pages.apply(in.i64()), in.i64(), in.i64(), in.i64());
            case 1 -> new ExportOutcome.NotYet(in.text());
            default -> new ExportOutcome.Gone(in.varint());
        };
    }

    static void write(WireWriter out, ExportOutcome.SavedBatch saved) {
        out.bytes(saved.batch().bytesInMemory())
                .varint(saved.batch().size())
                .list(saved.lateWindows(), WireWriter::varint);
        out.bool(saved.arrived().isPresent());
        saved.arrived().ifPresent(out::varint);
    }

    /** A batch that is on the writer's disk comes with only its header. */
    static ExportOutcome.SavedBatch readSavedBatch(WireReader in) {
        byte[] bytes = in.bytes();
        int size = in.bounded(Messenger.MAX_MESSAGE_BYTES);
        return new ExportOutcome.SavedBatch(
                size == bytes.length ? Batch.decode(bytes) : Batch.onDisk(bytes, size, (_, _) -> null),
                in.list(WireReader::varint),
                in.bool() ? OptionalLong.of(in.varint()) : OptionalLong.empty());
    }
}
