package dev.braid.gateway;

import dev.braid.cluster.Shard;
import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.Mark;
import dev.braid.ingest.Stub;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each receipt its {@link Mark}, and passes on those that senders echo, at one loop. A mark is signed, since one that shows a loss stops
 * its trio. A receipt's text is {@code TRIO:MARK}, and then the marks of its request that no member has yet accounted for, as far as they fit. So the sender keeps
 * the evidence until it has been weighed, whichever node crashes.
 */
final class MarkEchoes {
    /** A mark that a sender has shown. */
    static final class Echo {
        private final String text, trio;
        private boolean isAccountedFor;

        private Echo(String text, String trio) {
            this.text = text;
            this.trio = trio;
        }
    }

    /** A sender may join 15, and a request's other headers must fit beside them. Even with the longest names, one can carry another. */
    static final int MOST_CHARS = 480;

    private static final int MOST_IN_A_HEADER = 64, MOST_CARRIED = 8, MOST_OPEN = 4096;

    /** The end of a mark's signature names it. Those that are known to be sound are remembered for a second or two, in so many slots. */
    private static final int NAME_CHARS = 8, SLOTS = 1 << 15, EPOCH_SHIFT = 30;

    private final Loop loop;
    private final Inlet inlet;
    private final Supplier<Tokens> tokens;
    private final Map<String, Echo> open = new HashMap<>();
    private long[] sound = {};

    MarkEchoes(Loop loop, Inlet inlet, Supplier<Tokens> tokens) {
        this.loop = loop;
        this.inlet = inlet;
        this.tokens = tokens;
    }

    String give(Stub stub, List<Echo> ofRequest) {
        IngestCondition condition = inlet.condition();
        String trio = Shard.trioOf(stub.shard());
        var mark = new Mark(condition.cluster(), Windows.of(loop.wallMillis()), condition.markOf(trio), stub);
        String signed = Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(tokens.get().prove(mark.write(new WireWriter(128))));
        // A member has the batch for as long as it remembers this. A node that forwards can't tell.
        if (mark.sealedBefore() != 0) remember(signed);
        String text = trio + ":" + signed;
        if (ofRequest.isEmpty()) return text;
        // This mark replaces only its own trio's, unless the sender keeps just one.
        for (Echo echo : ofRequest) if (echo.trio.equals(trio)) text = carrying(text, echo);
        for (Echo echo : ofRequest) if (!echo.trio.equals(trio)) text = carrying(text, echo);
        return text;
    }

    private static String carrying(String text, Echo echo) {
        boolean fits = text.length() + 1 + echo.text.length() <= MOST_CHARS;
        return fits && !echo.isAccountedFor ? text + ":" + echo.text : text;
    }

    /** Returns those that are yet to be accounted for, oldest first. */
    List<Echo> hear(@Nullable String header) {
        if (header == null) return List.of();
        if (header.indexOf(',') < 0 && header.indexOf(':') == header.lastIndexOf(':') && isRemembered(header))
            return List.of();
        var shown = new LinkedHashSet<String>();
        for (String text : header.split(",", MOST_IN_A_HEADER)) {
            var parts = new ArrayList<>(List.of(text.strip().split(":", MOST_CARRIED + 2)));
            parts.removeFirst();
            // Its own mark is newer than those that it carries.
            Collections.rotate(parts, -1);
            shown.addAll(parts);
        }
        var echoes = new ArrayList<Echo>();
        int left = MOST_IN_A_HEADER;
        for (String text : shown) if (left-- > 0 && passOn(text) instanceof Echo echo) echoes.add(echo);
        return echoes;
    }

    /** A mark that no secret has signed is passed over, since it may be from before the secret was changed. */
    private @Nullable Echo passOn(String text) {
        if (isRemembered(text)) return null;
        if (open.get(text) instanceof Echo asked) return asked;
        if (!(tokens.get().proven(text) instanceof WireReader claim)) return null;
        Mark mark = Mark.read(claim);
        var echo = new Echo(text, mark.trio());
        if (open.size() == MOST_OPEN) return echo;
        open.put(text, echo);
        inlet.<Boolean>ask((ingest, answer) -> ingest.echoed(mark, answer), isAccountedFor -> {
            open.remove(text);
            echo.isAccountedFor = isAccountedFor;
            if (isAccountedFor) remember(text);
        });
        return echo;
    }

    private void remember(String text) {
        if (sound.length == 0) sound = new long[SLOTS];
        long name = nameOf(text);
        sound[slotOf(name)] = name + (loop.nanos() >> EPOCH_SHIFT);
    }

    private boolean isRemembered(String text) {
        if (sound.length == 0 || text.length() < NAME_CHARS) return false;
        long name = nameOf(text), age = (loop.nanos() >> EPOCH_SHIFT) - (sound[slotOf(name)] - name);
        return age == 0 || age == 1;
    }

    private static long nameOf(String text) {
        long name = 0;
        for (int i = text.length() - NAME_CHARS; i < text.length(); i++) name = name << 8 | text.charAt(i);
        return name * 0x9E3779B97F4A7C15L;
    }

    private static int slotOf(long name) {
        return (int) (name >>> 40) & (SLOTS - 1);
    }
}
