package dev.braid.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Digest;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryTableTest {
    @Test
    void itBehavesLikeAMapThatKeepsTheOrderOfFirstArrival() {
        var segments = new ArrayList<Segment>();
        new World(1)
                .add("a", "a:1", platform -> segments.add(Segment.create(platform, "log", 0)))
                .start();
        Segment segment = segments.getFirst();
        var random = new SplittableRandom(1);
        var table = new EntryTable(random.nextLong());
        var model = new LinkedHashMap<Digest, Entry>();
        for (int position = 0; position < 20_000; position++) {
            // Keys come again, and some differ only in the half that is not hashed.
            var key = new Digest(random.nextInt(3), new SplittableRandom(random.nextInt(4000)).nextLong());
            long from = random.nextLong(1L << 50);
            var label = new Label(
                    Label.Kind.values()[position % 6],
                    key,
                    new SourceId("s", "p" + position % 7),
                    from,
                    from + random.nextLong(Label.MAX_SPAN_MILLIS + 1),
                    random.nextBoolean(),
                    Label.Era.values()[random.nextInt(3)],
                    random.nextBoolean() ? key : null,
                    new Marks(position, 1, 2));
            var entry = new Entry(label, segment, position * 100_000, position);
            assertThat(table.get(key)).isEqualTo(model.put(key, entry));
            assertThat(table.at(table.put(entry))).isEqualTo(entry).returns(label, Entry::label);
        }
        assertThat(table.values()).isEqualTo(new ArrayList<>(model.values()));
    }
}
