# A probe that was refused by two members in turn was given up on

- **Found by:** Us, in an existing test that ran with three shards.
- **How it showed:** It asked every 5 s, and got 45 late windows. With 100 ms more between requests, it did so without shards.
- **Cause:** Each member saw it every 10 s, which is all of `failover_grace`.
- **Fix:** The second that a refusal tells it to wait no longer counts.
- **Test:** `RefusalsTest.aProbeThatIsRefusedAtAnotherMember…`, now also with that jitter.
- **Cost:** A probe that dies just after a refusal is waited for 1 s longer.
