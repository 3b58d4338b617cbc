# A pushed backlog that came series by series counted only its first series

**Found by** an independent tester (a model). After a pause of 20 s, each held window had 4 of its 40 rows, and no source missing.

**Cause.** The agent packed a request's rows in their order, and took the next row's time for how far the sender had come. So the first series covered the time of all.

**Fix.** While senders catch up, a request is [sorted by time](../covering-read-time.md).

**Test.** The script, which is in the gate.
