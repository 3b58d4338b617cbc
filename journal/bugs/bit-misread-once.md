# A bit that a disk misread only once could escape the check

**Found by** the author of [the check](../read-checks.md), a model, by reading.

**How it showed.** In a test, a file is wrong while DuckDB reads it, and sound when the check reads it again. One sum then came out as 252038247, 252039747 and 18446744073961170523, and each passed the check. On a real machine the page must also leave the cache within that question.

**Cause.** DuckDB read files by itself, and its Java driver lets nobody see those bytes. A second read can't vouch for the first.

**Fix.** The engine [serves DuckDB's reads](../read-checks.md#serving-the-reads-07), and verifies the bytes on their way. That entry weighs the other ways to do so. These would only have made the fault rarer:

| Option | Why not |
| --- | --- |
| Refuse if a page has left the cache, by `mincore` | That refuses every question that reads more than the cache holds. |
| Run a question again only if a page has left the cache, and compare | `mincore` misses a page that another reader has brought back, and knows nothing on ZFS. The machine's count of refaults misses none, but moves all day where the cache is full. |
| Run each question twice | Sums of doubles and a bare `LIMIT` differ between sound runs. |

**Test.** `MisreadTest`, whose four cases all failed when run against the earlier check: Parquet, spools, a file that has just been packed, and spills. `CheckedFileTest` lets any of the reader's own reads be the wrong one.
They replace `ReadCheckTest`, whose flips and cuts they keep, and a test in `KeepingTest` that packed results had zstd's checksums.
