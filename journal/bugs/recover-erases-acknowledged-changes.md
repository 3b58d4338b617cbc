# `catalog recover` erased changes that most running nodes still held

**Found by** two independent testers (models), of the overlay and of the operator's tools. A site was away while a token was revoked and a query replaced. Two members then died, the
site came back, and the runbook's command went to its node. The token worked again everywhere, and nine windows that consoles had shown got other rows.

**Cause.** The command built on the copy of the node that it was sent to, and its version leaps so far that it overwrites every other. That node had stayed behind because, between
sites, versions travelled only with the placer's messages.

**Fix.** During the ten seconds in which it makes sure that no placer answers, the node asks every node for its version and its open vote (`Survey`). It builds on the newest
version, with the highest vote on the next: a placer may have acknowledged that one and died before publishing it. Every named member must answer, the answer names the nodes that
didn't, and query ids leap as the version does. The survey uses the merge's messages, so nodes of 0.3 answer it.

Members that miss the placer now also greet a random node each second, so news spreads without one.

**Test.** `MembersTest.recoveryBuildsOnTheNewestThatAnyNodeHolds`, once with the change in other nodes' catalogs and once with it only in a vote.

**Cost.** A recovery is refused while a named member is down.

**Rerun.** Its script and `recover-rolls-back` assumed three members, and said nothing. Mended copies pass, and another tester found them as strict: both still show the bug on 0.3.
