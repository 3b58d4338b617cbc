package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** What comes of a connection's first messages. */
sealed interface Login {
    int VERSION_3 = 3 << 16;
    int CANCEL_REQUEST = 80877102;
    int TLS_REQUEST = 80877103;
    int GSS_REQUEST = 80877104;
    int CLEARTEXT_PASSWORD = 3;
    int MOST_BYTES = 10_000;
    int SILENCE_MILLIS = 30_000;

    record Admitted(Wire wire, Settings settings, Visit visit) implements Login {}

    record Cancel(long key) implements Login {}

    record Refused() implements Login {}

    static Login of(Socket socket, Logins admission, @Nullable Supplier<SSLContext> tls) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        var wire = new Wire(socket, socket);
        ByteBuffer message = wire.readContent(MOST_BYTES);
        if (message.duplicate().getInt() == GSS_REQUEST) {
            wire.sendByte('N');
            message = wire.readContent(MOST_BYTES);
        }
        boolean asksForTls = message.duplicate().getInt() == TLS_REQUEST;
        if (asksForTls) {
            wire.sendByte(tls == null ? 'N' : 'S');
            // A new wire, so that nothing that came in the clear counts as encrypted.
            if (tls != null) wire = new Wire(secure(socket, tls.get()), socket);
            message = wire.readContent(MOST_BYTES);
        }
        int code = message.getInt();
        if (code == CANCEL_REQUEST) return new Cancel(message.getLong());
        try {
            if (code >> 16 != VERSION_3 >> 16)
                throw new Unanswered(Cause.UNSUPPORTED, "this is not version 3 of PostgreSQL's protocol");
            if (tls != null && !asksForTls)
                throw new Unanswered(Cause.NOT_ADMITTED, "this node needs TLS; connect with sslmode=verify-full");
            if (code != VERSION_3)
                wire.send('v', out -> {
                    out.writeInt(VERSION_3);
                    out.writeInt(0);
                });
            String token = askPassword(wire);

            socket.setSoTimeout(0);
            return new Admitted(wire, settingsOf(message), admission.admit(token));
        } catch (Unanswered refusal) {
            wire.fatal(refusal);
            return new Refused();
        }
    }

    private static Settings settingsOf(ByteBuffer startup) {
        var given = new LinkedHashMap<String, String>();
        for (String name = Wire.readText(startup); !name.isEmpty(); name = Wire.readText(startup))
            given.put(name, Wire.readText(startup));
        // Unasked, libpq sends its terminal's encoding, and pgJDBC its machine's zone. Both go by the values that are
        // reported back.
        given.keySet().removeAll(List.of("user", "database", "client_encoding"));
        if (given.containsKey("DateStyle")) given.remove("TimeZone");

        Settings settings = Settings.DEFAULTS;
        String options = Objects.requireNonNullElse(given.remove("options"), "").strip();
        Matcher option = Pattern.compile("(?:-c\\s*|--)([\\w.-]+)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*")
                .matcher(options);
        for (int at = 0; at < options.length(); at = option.end()) {
            if (!option.region(at, options.length()).lookingAt())
                throw new Unanswered(Cause.UNSUPPORTED, "each option must be -c NAME=VALUE");
            settings = settings.with(
                    option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
        }
        for (var setting : given.entrySet()) settings = settings.with(setting.getKey(), setting.getValue());
        return settings;
    }

    private static String askPassword(Wire wire) throws IOException {
        wire.send('R', out -> out.writeInt(CLEARTEXT_PASSWORD));
        wire.flush();
        if (wire.readType() != 'p') throw new Unanswered(Cause.NOT_ADMITTED, "give a token as the password");
        return Wire.readText(wire.readContent(MOST_BYTES)).strip();
    }

    private static Socket secure(Socket plain, SSLContext context) throws IOException {
        var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, null, true);
        socket.setEnabledProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
        return socket;
    }
}
