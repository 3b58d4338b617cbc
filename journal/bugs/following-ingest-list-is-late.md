# A probe that followed its receipt to its own trio got late rows if the member it chose was frozen

**Found by** an independent tester of clients' histories (a model), on six real nodes.

**Cause.** A forwarded source counted as one that declares nothing, and as using only the member that took its last batch. But its receipt invites it to any of the three.

**Fix.** A source that was lately forwarded counts as using all three. The member that took the batch tells the other two, once the cluster is upgraded.
[Its declared time is now passed on](known-k7-forwarded-probes.md) as well.

**Test.** `MembershipTest.aForwardedSourceThatMovesToAFrozenMemberOfItsOwnTrioIsNotLate` fails without the rule. Its first form passed without it: for 10 s after
a member's start, every source counts as using that member.

**Cost.** A forwarded probe that declares nothing, and dies while any member is out, holds its window for `failover_grace`. Before, that took the member that it used.
The fix also made an older test's wait 3 ms too long, since a forwarder's word is up to 50 ms old. The last looks at such a source now come every 10 ms.

**Rerun.** The tester's script holds on aff7d516.
