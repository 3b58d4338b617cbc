package dev.braid.gateway.http;

import dev.braid.platform.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a loop's replies no longer reach their clients, though requests still come. Those clients wait, so their silence is this node's
 * fault. It asks the kernel about a few replies a second.
 */
final class LostReplies {
    private static final long SAMPLE_NANOS = 40_000_000;

    private static final long FIRST_RESEND_MILLIS = 200, RESENT_NANOS = 260_000_000;

    private static final long TOGETHER_NANOS = 1_000_000_000;

    private final Loop loop;
    private final Predicate<Channel> isResending;
    private final Runnable lost;
    private @Nullable Channel lastLoser;
    private long lostNanos;
    private long sampledNanos;

    LostReplies(Loop loop, Predicate<Channel> isResending, Runnable lost) {
        this.loop = loop;
        this.isResending = isResending;
        this.lost = lost;
        sampledNanos = loop.nanos() - SAMPLE_NANOS;
    }

    /** Whether TCP has sent something again, and has had no acknowledgement since. Only epoll can tell. */
    static boolean isResending(Channel channel) {
        try {
            if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) return false;
            EpollTcpInfo tcp = socket.tcpInfo();
            // The first resend is a probe for a lost tail, which counts only in the total.
            return tcp.retransmits() > 0
                    || (tcp.unacked() > 0 && tcp.totalRetrans() > 0 && tcp.lastAckRecv() >= FIRST_RESEND_MILLIS);
        } catch (ChannelException closedMeanwhile) {
            return false;
        }
    }

    void replied(Channel channel) {
        long now = loop.nanos();
        if (now - sampledNanos < SAMPLE_NANOS) return;
        sampledNanos = now;
        loop.schedule(RESENT_NANOS, () -> check(channel));
    }

    /** One connection alone may be that of a client that has died. */
    private void check(Channel channel) {
        if (!isResending.test(channel)) return;
        if (lastLoser != null && !lastLoser.equals(channel) && loop.nanos() - lostNanos < TOGETHER_NANOS) lost.run();
        lastLoser = channel;
        lostNanos = loop.nanos();
    }
}
