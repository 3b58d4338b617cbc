package dev.braid.agent.formats;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;

/** Reads the labels of one remote write request. Most series share most of theirs, which are then decoded, hashed and kept once. */
final class RecentLabels {
    private static final int SLOT_BITS = 8;
    private static final int NAME = 1 << 3 | 2, TEXT = 2 << 3 | 2;

    /** It is in the message from one byte up to another. */
    record Label(String name, String text, long hash, int from, int to) {}

    private final byte[] message;
    private final Label[] recent = new Label[1 << SLOT_BITS];

    RecentLabels(byte[] message) {
        this.message = message;
        Arrays.fill(recent, new Label("", "", 0, 0, 0));
    }

    /** @param in reads the whole message, and stands before a label's length */
    Label read(CodedInputStream in) throws IOException {
        int length = in.readRawVarint32(), outer = in.pushLimit(length);
        int from = in.getTotalBytesRead(), to = from + length, sum = 0;
        for (int at = from; at < to; at++) sum = 31 * sum + message[at];
        int slot = (sum * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
        if (Arrays.equals(message, from, to, message, recent[slot].from, recent[slot].to)) in.skipRawBytes(length);
        else recent[slot] = decode(in, from, to);
        in.popLimit(outer);
        return recent[slot];
    }

    private static Label decode(CodedInputStream in, int from, int to) throws IOException {
        String name = "", text = "";
        for (int tag; (tag = in.readTag()) != 0; )
            switch (tag) {
                case NAME -> name = in.readStringRequireUtf8();
                case TEXT -> text = in.readStringRequireUtf8();
                default -> in.skipField(tag);
            }
        return new Label(name, text, SampleId.ofLabel(name, text), from, to);
    }
}
