package dev.braid.overlay.datagram;

import dev.braid.overlay.datagram.Header.Kind;
import dev.braid.overlay.time.Nanos;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Ties a link to one start of each of its ends, without clocks. Each end names itself with a random number, and only
 * accepts datagrams that echo it. A name is paired with one name of the peer's and never again, so nothing recorded
 * under an earlier pair can be played into a later one.
 */
public final class Session {
    public enum Verdict {
        CURRENT,
        /** The datagram has started a new pair. Whatever belonged to the old one is void. */
        PAIRED,
        /** Answer with a challenge, which offers the spare name. */
        UNKNOWN,
        /** Seen before, or overtaken by events. */
        STALE
    }

    private final RandomGenerator random;
    private final int protocol;
    private final int self;
    private final int peer;
    private long spare;
    private long local;
    private long remote;
    private long nextNumber;
    private long pairedAt;
    private boolean confirmed;
    private @Nullable ReplayWindow window;

    public Session(RandomGenerator random, int protocol, int self, int peer) {
        this.protocol = protocol;
        this.random = random;
        this.self = self;
        this.peer = peer;
        spare = freshName();
    }

    public boolean paired() {
        return window != null;
    }

    public void unpair() {
        window = null;
    }

    /** Also voids the challenges that are on their way. */
    public void withdraw() {
        unpair();
        spare = freshName();
    }

    /** @param refusedEcho for a challenge, the echo of the datagram that it answers */
    public Verdict judge(Header header, int refusedEcho, long now) {
        boolean toCurrentName = header.echo() == (int) local;
        if (window != null && toCurrentName && header.session() == remote) {
            if (!window.admit(header.number())) return Verdict.STALE;
            confirmed |= header.kind() != Kind.CHALLENGE;
            return Verdict.CURRENT;
        }
        boolean challenge = header.kind() == Kind.CHALLENGE;
        // A peer refuses the current pair only once it has forgotten it, so even an old refusal is still true.
        boolean pairIsDead = challenge && paired() && toCurrentName && refusedEcho == (int) remote;
        if (!pairIsDead && header.echo() != (int) spare) {
            // While our acceptance of an offer is on its way, a counter-offer could keep both ends changing names for
            // ever.
            // One end holds back, never both.
            boolean awaitingPeer = self < peer && paired() && !confirmed && now - pairedAt < Nanos.SECOND;
            return challenge || awaitingPeer ? Verdict.STALE : Verdict.UNKNOWN;
        }
        confirmed = !challenge;
        pairedAt = now;
        local = spare;
        spare = freshName();
        remote = header.session();
        window = new ReplayWindow();
        window.admit(header.number());
        return Verdict.PAIRED;
    }

    public Header header(Kind kind, Route route) {
        return paired()
                ? new Header(protocol, kind, self, peer, route, local, (int) remote, nextNumber++)
                : new Header(protocol, kind, self, peer, route, spare, 0, nextNumber++);
    }

    public Header challenge(Header refused, Route route) {
        return new Header(protocol, Kind.CHALLENGE, self, peer, route, spare, (int) refused.session(), nextNumber++);
    }

    public Header inquiry() {
        return new Header(protocol, Kind.INQUIRY, self, peer, Route.DIRECT, spare, 0, nextNumber++);
    }

    /** Odd, so that its echo is never zero. */
    private long freshName() {
        return random.nextLong() | 1;
    }
}
