package dev.braid.agent.formats;

import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.zip.ZipException;

/** Feeds a format from bytes that should be UTF-8. */
public final class TextInput {
    private static final int BYTE_ORDER_MARK = 0xfeff;

    private TextInput() {}

    /** A name that ends in {@code .gz} is unpacked. Complaints start with the name. */
    public static void read(String name, InputStream bytes, Format format, Format.Sink sink) throws IOException {
        CharsetDecoder decoder = decoder(sink);
        try (var text = new BufferedReader(
                new InputStreamReader(name.endsWith(".gz") ? new WholeGzip(bytes) : bytes, decoder))) {
            read(text, format, sink);
        } catch (CharacterCodingException e) {
            throw new MalformedException(
                    name + " is not UTF-8 text; save it as UTF-8, or turn binary MRT into text with bgpdump -m");
        } catch (EOFException e) {
            throw new MalformedException(name + " is cut short; it may be a broken download, or still being written");
        } catch (ZipException e) {
            throw new MalformedException(name + " is damaged, or is not a gzip file: " + e.getMessage());
        } catch (MalformedException e) {
            throw new MalformedException(name + ": " + e.getMessage());
        }
    }

    /** One message of a live input, of which there are too many for a file's buffers. */
    static void read(byte[] message, Format format, Format.Sink sink) throws IOException {
        String text = decoder(sink).decode(ByteBuffer.wrap(message)).toString();
        try {
            read(new BufferedReader(new StringReader(text), text.length() + 1), format, sink);
        } catch (MalformedException e) {
            sink.bad(e);
        }
    }

    private static void read(BufferedReader text, Format format, Format.Sink sink) throws IOException {
        text.mark(1);
        if (text.read() != BYTE_ORDER_MARK) text.reset();
        format.read(text, sink);
    }

    /** On a live input, bad bytes become a character that no value may hold, and cost only their own record. */
    private static CharsetDecoder decoder(Format.Sink sink) {
        return StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(sink.isLive() ? CodingErrorAction.REPLACE : CodingErrorAction.REPORT)
                .replaceWith("\uDC80");
    }
}
