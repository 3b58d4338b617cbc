# `missing_sources` counted a probe twice

- **Found by:** It was a known issue.
- **How it showed:** A probe's first batch was from before a move, and came after it. The probe died, and the window counted two.
- **Cause:** Both shards or trios must await it, and their counts were added.
- **Fix:** The node that joins the shards counts each name once. Between trios, frames carry a hash of each missing source, [up to 1,000 from one trio](../open-in-ingest.md#a-source-that-is-missed-twice).
- **Test:** `aSourceThatJoinsAcrossAMoveAndDiesIsMissedOnce`, in `ShardsTest` and the simulator's `TriosTest`. `CoverageTest` has the limit, and is expected to fail there.
- **Cost:** A read of a window with missing sources always works out their gaps. Its frames grow by 15 bytes for each, and 15 kB for a trio at most.
