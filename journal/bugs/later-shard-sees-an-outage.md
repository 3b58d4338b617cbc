# A shard that had gone on took two deaths for an outage

- **Found by:** That test.
- **How it showed:** A change of timing made a window wait 15 s for two dead probes, and not 10.
- **Cause:** Its count lacked the sources that had finished since the held window, and it restarted the waits of all shards.
- **Fix:** A shard that is counting for an earlier window goes by its own count.
- **Test:** `ShardsTest.sourcesThatFinishAtAShardThatHasGoneOnMakeNoOutageOfTwoDeaths`.
- **Cost:** None.
