import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLEngine;
import org.bouncycastle.tls.*;
import org.bouncycastle.tls.crypto.impl.jcajce.JcaTlsCryptoProvider;

/** The CPU that it takes to open a connection, and to seal and open one record, with no socket. See the README. */
public class RecordCost {
    interface Way {
        void carry(byte[] plain, byte[] opened) throws Exception;
    }

    static final int ROOM = 1 << 20;

    public static void main(String[] arguments) throws Exception {
        long start = cpuNanos();
        Way way = switch (arguments[0]) {
            case "OWN" -> own();
            case "BC" -> sharedKey();
            default -> tls(SslProvider.valueOf(arguments[0]));
        };
        way.carry(new byte[1], new byte[ROOM]);
        System.out.printf("%-8s first connection %4d ms;", arguments[0], (cpuNanos() - start) / 1_000_000);
        for (int round = 0; round < 4; round++)
            for (int bytes : new int[] {200, 4096, 256 << 10}) {
                byte[] plain = new byte[bytes], opened = new byte[ROOM];
                new Random(round).nextBytes(plain);
                int records = 400_000_000 / (bytes + 1000);
                start = cpuNanos();
                for (int i = 0; i < records; i++) way.carry(plain, opened);
                if (!Arrays.equals(plain, 0, bytes, opened, 0, bytes)) throw new AssertionError();
                if (round == 3) System.out.printf(" %d B %.2f us;", bytes, (cpuNanos() - start) / 1e3 / records);
            }
        System.out.println();
    }

    /** What {@code RecordCipher} does. */
    static Way own() throws Exception {
        var key = new SecretKeySpec(new byte[32], "AES");
        Cipher sealing = Cipher.getInstance("AES/GCM/NoPadding"), opening = Cipher.getInstance("AES/GCM/NoPadding");
        var nonce = ByteBuffer.allocate(12);
        var sealed = new byte[ROOM];
        var wire = ByteBuffer.allocateDirect(ROOM);
        return (plain, opened) -> {
            nonce.putLong(0, nonce.getLong(0) + 1);
            sealing.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(128, nonce.array()));
            int length = sealing.doFinal(plain, 0, plain.length, sealed, 0);
            wire.put(0, sealed, 0, length).get(0, sealed, 0, length);
            opening.init(Cipher.DECRYPT_MODE, key, new GCMParameterSpec(128, nonce.array()));
            opening.doFinal(sealed, 0, length, opened, 0);
        };
    }

    /** Bouncy Castle's TLS with a pre-shared key, on the JDK's AES. It alone needs no certificate. */
    static Way sharedKey() throws Exception {
        var crypto = new JcaTlsCryptoProvider().create(new java.security.SecureRandom());
        int[] suites = {CipherSuite.TLS_PSK_WITH_AES_128_GCM_SHA256};
        var client = new TlsClientProtocol();
        var server = new TlsServerProtocol();
        var keys = new TlsPSKIdentityManager() {
            public byte[] getHint() {
                return null;
            }

            public byte[] getPSK(byte[] identity) {
                return new byte[32];
            }
        };
        server.accept(new PSKTlsServer(crypto, keys) {
            protected int[] getSupportedCipherSuites() {
                return suites;
            }
        });
        client.connect(new PSKTlsClient(crypto, new byte[1], new byte[32]) {
            protected int[] getSupportedCipherSuites() {
                return suites;
            }
        });
        var sealed = new byte[ROOM];
        var wire = ByteBuffer.allocateDirect(ROOM);
        for (int flight = 0; flight < 4; flight++) {
            server.offerInput(sealed, 0, client.readOutput(sealed, 0, ROOM));
            client.offerInput(sealed, 0, server.readOutput(sealed, 0, ROOM));
        }
        return (plain, opened) -> {
            client.writeApplicationData(plain, 0, plain.length);
            int length = client.readOutput(sealed, 0, ROOM);
            wire.put(0, sealed, 0, length).get(0, sealed, 0, length);
            server.offerInput(sealed, 0, length);
            server.readInput(opened, 0, ROOM);
        };
    }

    static Way tls(SslProvider provider) throws Exception {
        File certificate = new File("cert.pem"), key = new File("key.pem");
        SSLEngine client = engine(SslContextBuilder.forClient().keyManager(certificate, key), provider);
        SSLEngine server = engine(SslContextBuilder.forServer(certificate, key), provider);
        server.setNeedClientAuth(true);
        var socket = ByteBuffer.allocateDirect(ROOM);
        ByteBuffer there = ByteBuffer.allocate(ROOM), back = ByteBuffer.allocate(ROOM);
        for (int flight = 0; flight < 8; flight++) {
            shake(client, server, there);
            shake(server, client, back);
        }
        // Each gets the kind of memory that it is fastest on.
        ByteBuffer wire = provider == SslProvider.JDK ? ByteBuffer.allocate(ROOM) : socket;
        return (plain, opened) -> {
            ByteBuffer from = ByteBuffer.wrap(plain), to = ByteBuffer.wrap(opened);
            for (wire.clear(); from.hasRemaining(); ) client.wrap(from, wire);
            int length = wire.flip().remaining();
            if (wire.hasArray()) socket.put(0, wire.array(), 0, length).get(0, wire.array(), 0, length);
            while (wire.hasRemaining()) server.unwrap(wire, to);
        };
    }

    static SSLEngine engine(SslContextBuilder builder, SslProvider provider) throws Exception {
        return builder.sslProvider(provider)
                .trustManager(new File("cert.pem"))
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
                .build()
                .newEngine(ByteBufAllocator.DEFAULT);
    }

    static void shake(SSLEngine from, SSLEngine to, ByteBuffer wire) throws Exception {
        from.wrap(ByteBuffer.allocate(0), wire);
        to.unwrap(wire.flip(), ByteBuffer.allocate(32 << 10));
        for (Runnable task; (task = to.getDelegatedTask()) != null; ) task.run();
        wire.compact();
    }

    static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
