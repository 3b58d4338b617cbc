# A bit that a disk misreads only once can escape the check (partly open)

**Found by** the author of [the check](../read-checks.md), a model, by reading.

**How it shows.** In a test, a file is wrong while DuckDB reads it, and sound when the check reads it again. On a real machine the page must also leave the cache within that question.

**Cause.** DuckDB reads files by itself, and its Java driver lets nobody see those bytes. A second read can't vouch for the first.

**Fix, for raw rows.** Each page that Braid's own writer compresses now has zstd's checksum, which every reader tests on the bytes that it uses. That costs 4 bytes a page.

**Fix, for kept results (0.7).** DuckDB writes those, and has no option for that sum. `PageSums` copies its file and compresses each page again. Writing them with Braid's own writer would have needed DuckDB's sort
streamed through the node, and would have lost the Bloom filters. The price is zstd for Snappy, which [history](../history.md) measured at 520 ms against 430 for a month's scan, and a second copy while a file is packed. It was not measured again.

**Still open** for footers, page headers and Bloom filters, for spools, and for earlier files. These were considered, and not built:

| Option | Why not |
| --- | --- |
| Give DuckDB verified copies | On the same disk they can be misread too. In memory they fit only for small questions, whose pages don't leave the cache. |
| Refuse if a page has left the cache, by `mincore` | That refuses every question that reads more than the cache holds. |
| Run a question again only if a page has left the cache, and compare | `mincore` misses a page that another reader has brought back, and knows nothing on ZFS. The machine's count of refaults misses none, but moves all day where the cache is full. Sums of doubles would then often be refused. |
| Put our own `pread` into DuckDB's table of imports | It sees the very bytes, but patches a library's memory, and is for one platform. |
| Scan through a table function and our own reader | It removes the kind. It must then prune, filter and decode as well as DuckDB does, and read what DuckDB wrote. This is the way to go. |
| Run each question twice | Sums of doubles and a bare `LIMIT` differ between sound runs. |

**Test.** `RawRowsTest.aReaderNoticesAMisreadValueByItself`. The test of that name in `KeepingTest`, and `ReadCheckTest.norIsOneThatTheDiskMisreadsOnlyOnce`.
