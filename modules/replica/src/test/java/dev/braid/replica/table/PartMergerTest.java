package dev.braid.replica.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Type;
import dev.braid.operators.Compactor;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.table.LatestCompactor;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A share's parts stay small, and depend on its rows alone. */
class PartMergerTest {
    @Test
    void partsAreHalvedAsTheirRowsGrowAndJoinedAsTheyShrink() {
        List<SharePart> grown = merge(merge(List.of(), 4000, 10_000), 8000, 10_000);
        assertThat(grown).hasSize(32).allMatch(part -> part.rows().length < 4 << 20);
        assertThat(digestsOf(grown)).isEqualTo(digestsOf(merge(List.of(), 8000, 10_000)));

        // At this length, some ranges are just too heavy.
        List<SharePart> shrunk = merge(grown, 8000, 4170);
        assertThat(shrunk).hasSizeBetween(9, 15);
        assertThat(digestsOf(shrunk)).isEqualTo(digestsOf(merge(List.of(), 8000, 4170)));
    }

    private static List<Digest> digestsOf(List<SharePart> parts) {
        return parts.stream().map(part -> Digest.of(part.encode())).toList();
    }

    /** A key, a length and a text of that length. The shortest wins. */
    private static Compactor compactor() {
        return new LatestCompactor(
                Shape.plain(List.of(Type.BIGINT, Type.BIGINT, Type.VARCHAR)),
                new Operator.Latest(0, List.of(0), List.of(new SortKey(1, false, false)), null),
                false);
    }

    private static List<SharePart> merge(List<SharePart> older, int keys, int length) {
        var writer = new FrameWriter(Coding.QUICK);
        Vector lengths = Vector.constant(Type.BIGINT, (long) length);
        for (int key = 0; key < keys; key++) {
            String text = (key + "x".repeat(length)).substring(0, length);
            writer.push(new Chunk(
                    new Vector[] {Vector.constant(Type.BIGINT, (long) key), lengths, Vector.constant(Type.VARCHAR, text)
                    },
                    1));
        }
        Compactor changes = compactor();
        changes.add(writer.take());

        var merger = new PartMerger(PartMergerTest::compactor, changes.frames(SharePart.LEAST_PARTS), 0, _ -> {});
        var parts = new ArrayList<SharePart>();
        if (older.isEmpty())
            for (KeyRange range : KeyRange.ALL.split(SharePart.LEAST_PARTS))
                parts.addAll(merger.merge(range, List.of()));
        for (SharePart part : older) parts.addAll(merger.merge(part.range(), List.of(part.rows())));
        return parts;
    }
}
