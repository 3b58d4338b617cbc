package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.BufferUnderflowException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts clients of PostgreSQL's protocol, each on a virtual thread. */
public final class PostgresServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
    private static final int MOST_SESSIONS = 100;

    /** Beyond this many that have shown no token, the oldest is closed, so that they can't keep others out. */
    private static final int MOST_STRANGERS = 128;

    private static final Duration TOKEN_PAUSE = Duration.ofMillis(400);
    private static final Duration ACCEPT_PAUSE = Duration.ofMillis(100);

    private final ServerSocket listener;
    private final Semaphore places = new Semaphore(MOST_SESSIONS);

    private final Map<Long, ClientSession> sessions = new ConcurrentHashMap<>();
    private final ArrayDeque<Socket> strangers = new ArrayDeque<>();
    private final SecureRandom random = new SecureRandom();

    /** Listens, but accepts nobody yet. */
    public PostgresServer(InetSocketAddress address) throws IOException {
        listener = new ServerSocket();
        try {
            listener.setReuseAddress(true);
            listener.bind(address);
        } catch (IOException e) {
            listener.close();
            throw new IOException(
                    "can't listen on " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage(), e);
        }
    }

    /** @param tls if there is one, every client must use it */
    public void serve(Heap heap, Logins admission, @Nullable Supplier<SSLContext> tls) {
        Heap.Room memory = heap.room(HeapUse.POSTGRES_SESSIONS);
        Thread.ofVirtual().name("postgres").start(() -> {
            while (!listener.isClosed()) {
                try {
                    Socket socket = listener.accept();
                    meet(socket);
                    Thread.startVirtualThread(() -> converse(socket, memory, admission, tls));
                } catch (IOException _) {
                    // It is closed, or out of file descriptors for now.
                    LockSupport.parkNanos(ACCEPT_PAUSE.toNanos());
                }
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (ClientSession session : sessions.values()) session.cancel();
    }

    private void converse(Socket socket, Heap.Room memory, Logins admission, @Nullable Supplier<SSLContext> tls) {
        try (socket) {
            socket.setTcpNoDelay(true);
            probeWhenIdle(socket);
            switch (Login.of(socket, admission, tls)) {
                case Login.Cancel(long key) -> {
                    if (sessions.get(key) instanceof ClientSession session) session.cancel();
                }
                case Login.Admitted(Wire wire, Settings settings, Visit visit) -> {
                    try (visit) {
                        know(socket);
                        var session = new ClientSession(wire, visit, settings, memory);
                        Thread.startVirtualThread(() -> endWithToken(socket, visit, session));
                        run(wire, session);
                    }
                }
                case Login.Refused _ -> {}
            }
        } catch (IOException | BufferUnderflowException _) {
            // The client has left, or doesn't speak the protocol.
        } catch (RuntimeException e) {
            // No live window depends on a session, so this must not stop the node.
            LOG.error("A session of PostgreSQL's protocol failed", e);
        } finally {
            know(socket);
        }
    }

    /** A client that has vanished would otherwise keep its place, and its tenant's, for over two hours. */
    private static void probeWhenIdle(Socket socket) throws IOException {
        socket.setKeepAlive(true);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 30);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 6);
    }

    /** So that a token that is no longer good holds no place, and gets no more of an answer that it reads slowly. */
    private static void endWithToken(Socket socket, Visit visit, ClientSession session) {
        try (socket) {
            while (!socket.isClosed())
                try {
                    LockSupport.parkNanos(TOKEN_PAUSE.toNanos());
                    visit.checkToken();
                } catch (Unanswered refusal) {
                    // The end of its input wakes the session, which has a moment to say why.
                    session.dismiss(refusal);
                    socket.shutdownInput();
                    LockSupport.parkNanos(TOKEN_PAUSE.toNanos());
                    return;
                }
        } catch (IOException | RejectedExecutionException _) {
            // The client has left, or the node is stopping.
        }
    }

    private void run(Wire wire, ClientSession session) throws IOException {
        if (!places.tryAcquire()) {
            wire.fatal(new Unanswered(Unanswered.Cause.BUSY, "this node has " + MOST_SESSIONS + " sessions already"));
            return;
        }
        long key = random.nextLong();
        sessions.put(key, session);
        try {
            session.run(key);
        } finally {
            sessions.remove(key);
            places.release();
        }
    }

    private synchronized void meet(Socket socket) throws IOException {
        strangers.add(socket);
        if (strangers.size() > MOST_STRANGERS) strangers.remove().close();
    }

    private synchronized void know(Socket socket) {
        strangers.remove(socket);
    }
}
