package dev.braid.ingest.model;

/** Three members, one window and one batch, and one message that is delayed. Packs into a long. */
final class State {
    static final int NO_COPY = 0, ON_TIME = 1, LATE = 2, INHERITED = 3;
    static final int BOTH = 3;
    /** The bits of a packed member that its messages carry. */
    static final int SAID = 511;

    /** A member, or what a message says about it. */
    static final class Member {
        int mark;
        boolean closed;
        int promised;
        int accepted;
        boolean voteHasBatch;
        boolean reborn;
        boolean proposing;

        /** The peers that it has greeted and pulled from since it started, one bit each. */
        int greeted = BOTH, pulled = BOTH;

        boolean holds() {
            return mark != NO_COPY;
        }

        boolean counts() {
            return mark == ON_TIME || mark == INHERITED;
        }

        long pack() {
            return mark
                    | bit(closed) << 2
                    | promised << 3
                    | accepted << 5
                    | bit(voteHasBatch) << 7
                    | bit(reborn) << 8
                    | bit(proposing) << 9
                    | greeted << 10
                    | pulled << 12;
        }

        static Member unpack(long packed) {
            int bits = (int) packed;
            var member = new Member();
            member.mark = bits & 3;
            member.closed = (bits & 4) != 0;
            member.promised = bits >> 3 & 3;
            member.accepted = bits >> 5 & 3;
            member.voteHasBatch = (bits & 128) != 0;
            member.reborn = (bits & 256) != 0;
            member.proposing = (bits & 512) != 0;
            member.greeted = bits >> 10 & 3;
            member.pulled = bits >> 12 & 3;
            return member;
        }
    }

    final Member[] members = {new Member(), new Member(), new Member()};

    /** The delayed message, unless {@code from == to}. */
    Member message = Member.unpack(0);

    int from, to;
    int lastBallot = 1;
    boolean diskLost, restarted;
    boolean onTimeReceipt, sealedWith, sealedWithout, unanimous;

    void dropMessage() {
        message = Member.unpack(0);
        from = to = 0;
    }

    /** The promise that this state breaks, or null. */
    String violation() {
        if (sealedWith && sealedWithout) return "two seals";
        if (onTimeReceipt && sealedWithout) return "an on-time batch is not in the seal";
        boolean held = members[0].holds() || members[1].holds() || members[2].holds();
        return (onTimeReceipt || sealedWith) && !held ? "a batch is lost" : null;
    }

    long pack() {
        long flags = bit(diskLost)
                | bit(restarted) << 1
                | bit(onTimeReceipt) << 2
                | bit(sealedWith) << 3
                | bit(sealedWithout) << 4
                | bit(unanimous) << 5;
        long packed = (((flags << 2 | lastBallot) << 2 | from) << 2 | to) << 9 | (message.pack() & SAID);
        for (Member member : members) packed = packed << 14 | member.pack();
        return packed;
    }

    static State unpack(long packed) {
        var state = new State();
        for (int i = 2; i >= 0; i--, packed >>= 14) state.members[i] = Member.unpack(packed & 0x3fff);
        int bits = (int) packed;
        state.message = Member.unpack(bits & SAID);
        bits >>= 9;
        state.to = bits & 3;
        state.from = bits >> 2 & 3;
        state.lastBallot = bits >> 4 & 3;
        state.diskLost = (bits >> 6 & 1) != 0;
        state.restarted = (bits >> 7 & 1) != 0;
        state.onTimeReceipt = (bits >> 8 & 1) != 0;
        state.sealedWith = (bits >> 9 & 1) != 0;
        state.sealedWithout = (bits >> 10 & 1) != 0;
        state.unanimous = (bits >> 11 & 1) != 0;
        return state;
    }

    private static int bit(boolean value) {
        return value ? 1 : 0;
    }
}
