package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** The framing of messages on one connection. */
final class Wire {
    /** Writes a message's content. */
    interface Content {
        void write(DataOutputStream out) throws IOException;
    }

    private final DataInputStream in;
    private final DataOutputStream out;

    Wire(Socket socket) throws IOException {
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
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
        out.write(type);
        out.writeInt(Integer.BYTES + content.size());
        content.writeTo(out);
    }

    /** The reply to a request for encryption is one bare byte. */
    void sendByte(char reply) throws IOException {
        out.write(reply);
        out.flush();
    }

    void error(Unanswered cause) throws IOException {
        report("ERROR", cause);
    }

    void fatal(Unanswered cause) throws IOException {
        report("FATAL", cause);
    }

    void flush() throws IOException {
        out.flush();
    }

    private void report(String severity, Unanswered cause) throws IOException {
        send('E', fields -> {
            for (String field :
                    new String[] {"S" + severity, "V" + severity, "C" + cause.why().sqlState, "M" + cause.reason(), ""})
                writeText(fields, field);
        });
        flush();
    }
}
