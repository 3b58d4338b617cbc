# Two large views stopped all catalog changes for good

**Found by** an independent tester of the overlay (a model). With three sites on sound links of 10 Mbit/s, the second view of 0.9 MB got 503. So did every change after it, also after a restart of
every node.

**Cause.** A ballot lasts 4 s, and carried its value up to three times over each link, in requests and in every vote. The proposer repeated its request each second, behind the first copy. The
vote stayed open, and each try to settle it failed in the same way. The ballot can't be longer, since a restarted member's wait rests on it.

**Fix.** Messages name a value of over 32 KiB by its digest (`LargeValues`). A node that lacks the bytes asks for them and drops the message. To Paxos that is only a lost message, so the
stored votes and the proof are unchanged. The report proposed to agree on the digest itself; that would have needed rules for who holds the bytes after a lost disk. A large value, or a large
catalog for a node that fetches it, is not sent again while its last copy may be on its way (`Transfers`).

**Test.** `StuckChangeTest.largeViewsCrossNarrowLinks`, at 10 and 3 Mbit/s.

**Cost.** A large change takes one more round trip. Other changes wait while it travels, and all definitions are still one section, so each new view sends them all. It takes effect once every node is upgraded.

**Rerun.** The script that showed it passes on real processes.
