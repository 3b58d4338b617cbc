# `missing_sources` was one too high

**Found by** the simulator, before 0.3: seeds 900553, 900630 and 900675 of 865 fresh ones on 46a6e05, with `--sites 2 --storms 1`. A window counted one source more than were dead or late for it. No row was wrong.
This note was written afterwards, by a reviewer (a model).

**Cause.** By the fix's own account, a member could go on awaiting a source that a seal had given up on: after a restart between closing and sealing, after closing on a peer's vote, or after a resend to an empty disk.
A newcomer whose batches had all come could be counted too. See [closing on evidence](../closing-on-evidence.md#what-failed-on-the-way).

**Fix.** 1dbf5dbb, which is in 0.3. Members follow the seals in whom they await, and remember where a source's run began. be36dd7b, 478df8f3, b17ddb89 and 76d4bbd5 mend further cases of the kind.

**Test.** `AwaitedSourcesTest`, whose 8 cases pass today.

**What the reviewer ran.**

| Code | The three seeds |
| --- | --- |
| 46a6e05 | All fail, as `gave-up-wrongly` |
| 46a6e05, with only the changes that 1dbf5dbb made to `ingest`'s main code, so with the old check | All pass |
| 5413a774, in the round after 0.3 | All pass, which says little: other traffic makes them other runs |

The patch may change a run too, and no trace was compared. Nothing was run on real processes.

**Cost.** None known.
