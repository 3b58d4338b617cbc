# Disks that stayed full gave up on live probes

**Found by** reading [our own fix for full disks](full-disks-never-recover.md), which said so. In virtual time, a probe that had asked all along was late in every window of the wait.

**Cause.** Ten minutes after the retention time, full members released every source, so that the held windows could be sealed and expire. That also happened when it could free nothing,
because a query held the log or other files had filled the volume.

**Fix.**
- The last resort gives up only on sources that have not asked for `outage_grace`, by the clock. A source that tries two members is spared by one of any two.
- It lends batches half of the log's headroom, until the headroom is free twice over. Live probes can then move the windows on, and the burst behind them expires.

**What failed.** Sparing live probes was not enough by itself. A burst of under 16 s then held its site for good, since a start needs those windows.
We also thought of giving up only on windows that are past their retention time. Their rows would get 422 in place of a late receipt, which is no better.

**Tests.** In `RoomTest`, `theLastResortGivesUpOnNoProbeThatIsStillAsking` and `aBurstTooShortToExpireEndsWithNoLiveProbeLate` failed before. The first replaces a test that demanded the late rows.
The second also fails without the loan. `theLastResortGivesUpOnAProbeThatHasStoppedAsking` guards the other side.

**Cost.** If a thirty-second of the log is too little to move the windows on, the site waits until an operator makes room, where it used to go on without the rows.
That takes a query which looks back further than the disk holds, other files on the volume, or a volume of a few tens of MB. Members of 0.3 take no part in the last resort.
