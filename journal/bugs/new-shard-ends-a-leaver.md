# A new shard ended a node whose seat was moving

- **Found by:** The simulator, in seed 92000664.
- **How it showed:** The node ended with an index out of bounds.
- **Cause:** The leaver stands by, and starts the shard too. It took the three members that the catalog now names for its peers.
- **Fix:** It starts with the members from before the move, as its other shards have them.
- **Test:** `HeirTest.aTrioGainsAShardWhileItsLeaverStandsBy`.
- **Cost:** None.
