# A restart within one boot

Every start distrusted its own disk, and so needed both peers or a [fence](fencing.md). A restart 3 s after a mate's power loss stopped the site until that mate was back, though nothing had been forgotten.
A [handover](live-upgrades.md) already had an excuse: the old process tells the new one where its log ends. A crash can't tell anybody.

These were weighed on paper.

| The new process learns the log's end from | Why, or why not |
| --- | --- |
| A note of a clean stop, in the log | A snapshot has it too, and a crash leaves none. |
| The live peer | It may have missed the last batches, which are the ones that matter. |
| The boot id, in the log | A volume can be swapped for a snapshot with no reboot. |
| A file in `/dev/shm`, alone | It goes stale. The member runs on another machine or in another container, promises more, and comes back on a snapshot that fits the old note. |
| **That file, and a peer that has met no other run** | Built |

The file is mapped, so a note is four stores before each sync counts. Processes that inherit it from each other share a *lineage*. A peer says which lineage it last saw ready, and forgets that as soon as another greets it.
A run elsewhere must have merged from that peer, unless a fence stood, and so under a fence only the mate's word counts.

My first form named each run, and had the peer say which it had met last. That fails if the first session breaks, since the peer has then met the new run. Worse, a stale process that is refused once would be the last run met at its second try.

`RestartModel` has two machines, two promises and four starts, with any rollback, and needs each of seven rules. It leaves out fences, and machines that go back with their memory. For those, a peer that knows a later [serial](serials.md) than the log's refuses.
`RandomFaultsTest` restarts a member beside a dead one, at times on a snapshot from a moment before, and 1,200 further seeds of that kept every promise.

Such a member also counts as whole as soon as it is ready, as it would after a pause. So a mate's death during its merge of the history no longer stops exports and tables.
And a copy of its log that reaches the note is no backup, so two members that were killed can move to new volumes at once.

## What it costs

Nothing in availability. Each shard has a file of 32 bytes in `/dev/shm`, which stays until the next boot. Each session has one more item. The time of the four stores was not measured.

## What is left

| The member still waits for both peers if | Why |
| --- | --- |
| Its machine has booted, or its container has a new `/dev/shm` | It and its peer see just what they would if its volume had gone back to before a batch that only the dead member has. |
| Its live peer has restarted at the same time | Nobody remembers which run was the last. |
| A seat of its trio was moving, or it was not yet whole | Its note was not valid. |
| It was the fenced member, and a fencer is dead | That is [the stuck fence](lent-seats.md#the-stuck-fence-again). |
