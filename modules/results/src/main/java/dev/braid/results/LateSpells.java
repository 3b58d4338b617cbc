package dev.braid.results;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** This node's record of late spells, for someone who wants to know afterwards what went wrong. */
final class LateSpells {
    private static final long SHOWN_MILLIS = 7 * 24 * 3_600_000L;
    private static final int MOST_SPELLS = 1000;
    private static final int MOST_QUERIES = 8;

    /** Trouble that comes back sooner is the same spell. */
    private static final long CALM_MILLIS = 10_000;

    private final AtomicFile file;
    private final List<LateSpell> spells = new ArrayList<>();
    private boolean isSaved = true;

    LateSpells(Disk disk) {
        file = new AtomicFile(disk, "late-spells");
        if (file.read() instanceof byte[] bytes) spells.addAll(new WireReader(bytes).list(LateSpell::read));
    }

    /** For a window that has been past its deadline since some time, whether or not it has come now. */
    void note(long deadlineMillis, long nowMillis, LateSpell.Delay delay) {
        var spell = new LateSpell(deadlineMillis, nowMillis, List.of(delay.query()), delay);
        while (!spells.isEmpty() && spell.fromMillis() - spells.getLast().untilMillis() < CALM_MILLIS)
            spell = joined(spells.removeLast(), spell);
        spells.add(spell);
        if (spells.size() > MOST_SPELLS) spells.removeFirst();
        isSaved = false;
    }

    private static LateSpell joined(LateSpell earlier, LateSpell later) {
        return new LateSpell(
                Math.min(earlier.fromMillis(), later.fromMillis()),
                Math.max(earlier.untilMillis(), later.untilMillis()),
                Stream.concat(earlier.queries().stream(), later.queries().stream())
                        .distinct()
                        .limit(MOST_QUERIES)
                        .toList(),
                later.worst().millis() >= earlier.worst().millis() ? later.worst() : earlier.worst());
    }

    /** Newest first. */
    List<LateSpell> ofPastWeek(long nowMillis) {
        return spells.reversed().stream()
                .filter(spell -> nowMillis - spell.untilMillis() < SHOWN_MILLIS)
                .toList();
    }

    void save() {
        if (isSaved) return;
        isSaved = true;
        file.write(
                new WireWriter().list(spells, (out, spell) -> spell.write(out)).toBytes(),
                durable -> isSaved &= durable);
    }
}
