package dev.braid.ingest.model;

/** A condition of the protocol, which the model can drop to show that it is needed. */
enum Rule {
    /** Rule 1: nothing counts, or is told to a peer, before it is synced. */
    SYNC_FIRST,

    /** Rule 2: "on time" needs two on-time copies. */
    TWO_ON_TIME_COPIES,
    /** Rule 3: only a closed member promises. */
    ONLY_CLOSED_PROMISE,
    /** Rule 3: a seal is the union of both promisers' on-time sets. */
    PROMISE_CARRIES_SET,
    /** Rule 3: a member votes only for batches that it holds. */
    HOLD_BEFORE_VOTING,
    /** Rule 4: a start merges even if the disk looks current. */
    MERGE_AT_EVERY_START,
    /** Rule 4: a start merges from both peers. */
    MERGE_FROM_BOTH,
    /** Only the successor of a member that had merged may do with one. */
    HAND_OVER_ONLY_WHEN_MERGED,
    /** Rule 4: a start takes on its peers' closed windows. */
    INHERIT_CLOSED,
    /** Rule 4: a start takes on its peers' on-time marks. */
    INHERIT_MARKS,
    /** Rule 4: a start takes on its peers' votes. */
    INHERIT_VOTES,
    /** Rules 3 and 4: a vote is inherited, or kept from a damaged disk, only with its batches. */
    INHERIT_VOTES_WITH_BATCHES,
    /** Rule 4: an inherited mark counts in no receipt. */
    NO_RECEIPT_FROM_INHERITED_MARK,
    /** Rule 1: no answer from a life that has ended completes a quorum, once its successor has merged from here. */
    FENCE,
    /** A vote inherited under a higher promise decides nothing. */
    VOTE_MATCHES_PROMISE,
    /** Equal on-time sets seal a window without a vote only if all three members have closed it. */
    UNANIMITY_OF_THREE,
    /** And only if none has restarted, since a vote for another set may be left from its earlier life. */
    UNANIMITY_OF_FIRST_LIVES,
    /** A restarted member counts a new batch in a closed window only if that can't have been sealed without a vote. */
    JUDGE_AGAIN_ONLY_AFTER_A_LOSS
}
