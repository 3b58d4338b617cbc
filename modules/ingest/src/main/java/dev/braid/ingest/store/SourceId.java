package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.regex.Pattern;

/** A source's name within its stream. */
public record SourceId(String stream, String name) implements Comparable<SourceId> {
    static final SourceId NONE = new SourceId("", "");

    /** The source of the votes on moves of buckets. No stream has a space in its name. */
    public static final SourceId VOTES = new SourceId("bucket moves", "votes");

    /** In a seal, stands for whichever sources had rows of its window on two disks that are gone. */
    public static final SourceId LOST = new SourceId("lost disks", "(lost disks)");

    private static final Pattern CARRIER =
            Pattern.compile("late-rows-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    public static SourceId read(WireReader in) {
        return new SourceId(in.text(), in.text());
    }

    /** All of a stream's one-offs come from one nameless source, which is never awaited. */
    public boolean isOneOff() {
        return name.isEmpty();
    }

    /** A carrier is a name that a sender makes up for a few batches of late rows. It is no source. */
    public boolean isCarrier() {
        return name.startsWith("late-rows-") && CARRIER.matcher(name).lookingAt();
    }

    public boolean countsIn(String streamName) {
        return stream.equals(streamName) || equals(LOST);
    }

    public void write(WireWriter out) {
        out.text(stream).text(name);
    }

    /** How much it takes in a message. */
    public int bytes() {
        var out = new WireWriter();
        write(out);
        return out.size();
    }

    /** The top bits are the good ones. A secret, odd multiplier keeps a sender from choosing names that collide. */
    long hash(long multiplier) {
        long hash = stream.hashCode();
        for (int at = 0; at < name.length(); at++) hash = (hash + name.charAt(at)) * multiplier;
        return hash;
    }

    // Written out because a record's own methods start slowly, and this keys a map that every batch visits.
    @Override
    public boolean equals(Object other) {
        return other instanceof SourceId id && name.equals(id.name) && stream.equals(id.stream);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public int compareTo(SourceId other) {
        int byStream = stream.compareTo(other.stream);
        return byStream != 0 ? byStream : name.compareTo(other.name);
    }
}
