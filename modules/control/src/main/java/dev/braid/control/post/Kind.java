package dev.braid.control.post;

/** The kinds of control message. Sent by ordinal: add at the end. */
public enum Kind {
    /** Tells that the sender lives, and which version it has. See {@link Post#greet}. */
    HELLO,
    FETCH,
    UPDATE,
    ROLL_CALL,
    PRESENT,
    FORMATION_PROBLEM,
    MERGE_REQUEST,
    MERGE_REPLY,
    PREPARE,
    ACCEPT,
    VOTE,
    MEMBER_BEAT,
    NODE_REPORT,
    GROUP_REPORT,
    POLL,
    CALL,
    ANSWER,
    PLEDGE,
    PLEDGE_NOTED,
    VERSION_REQUEST,
    VERSION_REPLY
}
