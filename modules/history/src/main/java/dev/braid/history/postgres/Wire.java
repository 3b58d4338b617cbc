package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The framing of messages on one connection. */
final class Wire {
    /** Writes a message's content. */
    interface Content {
        void write(DataOutputStream out) throws IOException;
    }

    /** The reply to a change, and the messages after it. */
    private record Withheld(Supplier<String> tag, ByteArrayOutputStream following) {}

    private static final int MOST_WITHHELD_BYTES = 256 << 10;

    private final List<Withheld> withheld = new ArrayList<>();
    private int withheldBytes;
    private final DatedInput input;
    private final DataInputStream in;
    private final DataOutputStream out;

    /** @param bare the same socket, beneath any TLS */
    Wire(Socket socket, Socket bare) throws IOException {
        input = new DatedInput(
                socket.getInputStream(), socket.equals(bare) ? InputStream.nullInputStream() : bare.getInputStream());
        in = new DataInputStream(input);
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    static String readText(ByteBuffer in) {
        int start = in.position();
        int length = 0;
        while (in.get() != 0) length++;
        return utf8(in.slice(start, length));
    }

    static String utf8(ByteBuffer bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw new Unanswered(Unanswered.Cause.BAD_SQL, "the text is not UTF-8");
        }
    }

    static void writeText(DataOutputStream out, String text) throws IOException {
        out.write(text.replace('\0', ' ').getBytes(StandardCharsets.UTF_8));
        out.write(0);
    }

    char readType() throws IOException {
        return (char) in.readUnsignedByte();
    }

    ByteBuffer readContent(int mostBytes) throws IOException {
        int length = in.readInt() - Integer.BYTES;
        if (length < 0 || length > mostBytes) {
            fatal(new Unanswered(Unanswered.Cause.TOO_COSTLY, "a message may have " + mostBytes + " bytes at most"));
            throw new IOException("too long");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return ByteBuffer.wrap(bytes);
    }

    void send(char type) throws IOException {
        send(type, _ -> {});
    }

    void send(char type, Content writer) throws IOException {
        var content = new ByteArrayOutputStream();
        writer.write(new DataOutputStream(content));
        if (withheldBytes + content.size() > MOST_WITHHELD_BYTES) release();
        DataOutputStream to = withheld.isEmpty() ? out : new DataOutputStream(withheld.getLast().following);
        to.write(type);
        to.writeInt(Integer.BYTES + content.size());
        content.writeTo(to);
        if (!withheld.isEmpty()) withheldBytes += to.size();
    }

    void complete(String tag) throws IOException {
        send('C', content -> writeText(content, tag));
    }

    /** Ends a change's reply as late as the client allows, since its count is known only once it is committed. */
    void completeLater(Supplier<String> tag) throws IOException {
        if (++withheldBytes > MOST_WITHHELD_BYTES) release();
        withheld.add(new Withheld(tag, new ByteArrayOutputStream(0)));
    }

    /** Takes back the last such reply, if it has not left, so that an error stands in its place. Drivers expect none after it. */
    void retract() {
        if (!withheld.isEmpty()) withheld.removeLast();
    }

    private void release() throws IOException {
        List<Withheld> replies = List.copyOf(withheld);
        withheld.clear();
        withheldBytes = 0;
        for (Withheld reply : replies) {
            complete(reply.tag.get());
            reply.following.writeTo(out);
        }
    }

    /** The earliest that what was last read can have reached this machine. */
    long arrivedNanos() {
        return input.arrivedNanos();
    }

    boolean hasInput() throws IOException {
        return in.available() > 0;
    }

    /** The reply to a request for encryption is one bare byte. */
    void sendByte(char reply) throws IOException {
        out.write(reply);
        out.flush();
    }

    void error(Unanswered cause) throws IOException {
        report("ERROR", cause);
    }

    void warn(String sqlState, String message) throws IOException {
        send('N', fields -> {
            for (String field : List.of("SWARNING", "VWARNING", "C" + sqlState, "M" + message, ""))
                writeText(fields, field);
        });
    }

    void fatal(Unanswered cause) throws IOException {
        report("FATAL", cause);
    }

    void flush() throws IOException {
        input.noteWhatHasCome();
        release();
        out.flush();
    }

    private void report(String severity, Unanswered cause) throws IOException {
        send('E', fields -> {
            // On this name, drivers prepare the statement again.
            if (cause.why() == Unanswered.Cause.STALE_STATEMENT) writeText(fields, "RRevalidateCachedQuery");
            for (String field :
                    new String[] {"S" + severity, "V" + severity, "C" + cause.why().sqlState, "M" + cause.reason(), ""})
                writeText(fields, field);
        });
        flush();
    }
}
