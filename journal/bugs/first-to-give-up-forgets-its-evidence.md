# The first member to give up on a source kept the others waiting

- **Found by:** Us, in an existing test that ran with three shards.
- **How it showed:** A source that had skipped one batch held its window for 3 s, where 750 ms are due.
- **Cause:** The source was back at the present, so giving up started that member's counts again. The other two needed its word for `grace`.
- **Fix:** A member keeps the evidence on which it gave up, and gives at least that for the window.
- **Test:** `FallingBehindTest.soDoesItWhenTheMembersGiveUpOneAfterAnother`.
- **Cost:** None.
