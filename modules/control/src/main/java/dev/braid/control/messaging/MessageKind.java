package dev.braid.control.messaging;

/** The kinds of control message. Sent by ordinal: add at the end. */
public enum MessageKind {
    /** Tells that the sender lives, and which version it has. See {@link ControlChannel#greet}. */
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
    VERSION_REPLY,
    VALUE_REQUEST,
    VALUE,
    TENANT_PART_REQUEST,
    TENANT_PART,
    READ_REQUEST,
    READ_REPLY,
    TABLE_CHECK,
    TABLE_CUSTODY,
    TIME_REQUEST,
    TIME_REPLY,
    CALLER_CHECK,
    CALLER_STATE
}
