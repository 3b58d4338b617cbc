package dev.braid.ingest.link;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** The kinds of message on the ingest channel. Sent by ordinal: add at the end. */
public enum Envelope {
    SESSION,
    REQUEST,
    REPLY;

    private static final int VERSION = 1;
    private static final Envelope[] ALL = values();

    public static Envelope read(WireReader in) {
        int version = in.u8();
        if (version != VERSION) throw new MalformedException("unknown ingest protocol " + version);
        return in.oneOf(ALL);
    }

    /** A session's members say themselves when a message is overdue. */
    public static boolean isOfASession(byte[] message) {
        return message.length > 1 && message[0] == VERSION && message[1] == SESSION.ordinal();
    }

    /** A message that says nothing but its kind. */
    public byte[] alone() {
        return begin(2).toBytes();
    }

    WireWriter begin(int expectedBytes) {
        return new WireWriter(expectedBytes).u8(VERSION).u8(ordinal());
    }
}
