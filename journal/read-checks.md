# Verifying what a question reads

**The problem.** DuckDB believes whatever a Parquet file says. A question verified its newest 8 MiB, and a scrub the rest each week, so one bit that rotted in between
gave ten wrong answers of ten (`checks/regressions/history/rot-in-older-parquet-is-believed`). Verifying whole files would read a month for each look-up.

| Option | Verdict |
| --- | --- |
| Parquet's page CRCs, or checksums in zstd's frames | Not built. Whether or not a reader verifies them, they cover neither a page's header, nor the footer's statistics, nor the Bloom filters. A flipped bit in the last two silently skips rows. |
| Parquet's encryption, whose tags cover all that | No. Other engines must read the files as they are. |
| Serve the files to DuckDB through our own reader | Its Java driver has no file systems, and HTTP needs an extension and a network. |
| Guess the ranges from the question's columns and conditions | That repeats DuckDB's pruning, and is wrong as soon as that changes. |
| **Ask DuckDB what it read** | Chosen until 0.7. Its `FileSystem` log has each read's file, place and length. The engine verifies those ranges before it gives an answer or an error. |

The checksums are a CRC-32 for each 4 KiB and one for the footer, which adds 0.1%. They lie in the file, just before the footer, where no reader looks. So they travel with each copy and expire with it.
A file beside it would have needed a life of its own. The first question after a restart no longer reads every file that it links, either.

On a mismatch the node verifies the whole file, sets it aside, and runs the question again. That finds the rows in the log or at another member, or names the gap. Its other files are scrubbed next.

That check read the page cache a moment after DuckDB did. So a disk that returned a wrong bit only once, for a page that was evicted within the question, [went unseen](bugs/bit-misread-once.md).

## Serving the reads (0.7)

**The rule: a reader gets only the very bytes that were verified.** `CheckedFile` reads into memory, verifies there, and copies out. Nothing else reads a piece's content, so no check is followed by a second read that is believed.

| Option | Verdict |
| --- | --- |
| zstd's checksum in each page | Built first, as `PageSums`, and now deleted. It covered neither footers, page headers and filters, nor spools, nor older files. It also copied each packed file. |
| A file system of ours in DuckDB | We listed the 1,347 symbols of 2.0.0's library. Both C APIs can use a file system, and neither can register one. |
| FUSE | It needs a device and a privilege that containers lack. |
| Verified copies in sealed memory, some files at a time | Not built. A join or a sort needs all files in one statement, and a look-up would read a whole month: 534 MB in the benchmark below. |
| Parquet's encryption | Not built. Other programs must read the files, and it covers neither spools nor older files. |
| Our own reader as a table function | Not built, though we had called it the way to go. It would have to prune, filter and decode as DuckDB does, for two writers' encodings and for JSON. |
| **Stand in for DuckDB's `read` and `pread`** | Chosen. We had dismissed it as a patch for one platform, but Braid needs Linux anyway, and it takes no native code of ours. |

`Imports` finds the library's table of imports, and `FileCalls` puts four Java methods there. Only the engine's own process is touched. If a later DuckDB lacks one of those imports, the engine doesn't start.
If it reads in another way, `MisreadTest` fails. The library for arm64 has the same imports in a writable table, by `readelf`, but was not run. Engines no longer start on macOS, where the driver alone would work.

No file format has changed. There are three sources of checksums:

| Bytes | Verified against |
| --- | --- |
| A Parquet file's body | Its block sums, which are read with the blocks. If either is misread, they differ. |
| A footer, or a spool | These have one sum for the whole. A first pass verifies it, and sums each 128 KiB of the same bytes. Later reads must match those. |
| What DuckDB writes while it packs | Sums that are taken in `write` and `pwrite`, from its own buffers. |

**Writers had the same fault, and theirs lasted.** Block sums, and the sum in a spool's name, were taken from what was read back, so they could vouch for a misread bit for good. Each now comes from the bytes that were written.
DuckDB's spill files turned out to have no checksums either: with bits flipped in them, a sum raised no error. A table's rows went to the engine with no checksum at all. A trio's part is a database of DuckDB's own, which verifies its blocks in memory, so it is left to that.

This deleted `ReadCheck`, `PageSums`, and the node's own passes over spools before a question and over all files before packing. Results are packed with Snappy again, as in 0.6.

### What it costs

Old and new took turns on four cores of a busy machine, with warm files. `HistorySpeed` has 52 million results, and each figure is the median of a run of nine questions. `RawMonth` had 2.6 billion rows in 324 files.

| Question | Checked afterwards | Served |
| --- | --- | --- |
| One prefix over 30 days | 179, 118 and 114 ms | 191, 115 and 133 ms |
| The top 20 rows, by numbers alone | 719, 529 and 502 ms | 574, 412 and 467 ms |
| The top 20 sums | 597, 396 and 366 ms | 520, 299 and 381 ms |
| Counting the month's raw rows | 6.9, 7.0 and 7.7 s | 8.3, 7.7 and 7.7 s |
| The same, while the machine was busier | 11.9, 9.2 and 9.9 s | 11.8, 11.8 and 12.7 s |
| A source that the month lacks | 1.4, 1.4 and 1.6 s | 1.1, 1.3 and 1.4 s |

Snappy explains the faster scans of results, and takes 588 MB against 534. On the same zstd files, the two top 20s took 686 and 600 ms when served, against 719 and 597.
Counting raw rows is about a tenth slower, and we didn't find out why. A scan of 2.1 GB took 9.1 s of CPU when served, and 8.8 s with no check at all, as medians of five. An engine's start takes 0.2 s more of CPU, for Java's linker.
A read holds at most 128 KiB, and a job one sum for each 128 KiB of footers, spools and spills. Cold files were not measured.

### Other trials

- A thread flipped bits and put them back while a real engine answered 400 questions on each kind of file. The old engine gave 31 wrong answers from a spool, which only the node had checked beforehand, and 161 errors that blamed the question. The new one gave the right answer or reported damage, all 800 times.
- Ten million rows were packed with 200 MB of memory, through 1.9 GB of spill files, with no false alarm.
- Each of 1,870 flips in a part's database made DuckDB refuse it.

A file's name and length come from the file system's own records, which are left to its checksums.

## The same fault elsewhere

- **The open file** grew for up to an hour, and got its checksum from what was read back at the end. That would have vouched for any damage. The writer now sums what it writes.
- **A member that had set a file aside still counted as having its rows,** so `ok-to-stop` let the other copy go. It now counts as copying until it has asked for the file again.

`expiry.py` damages files before it empties disks again, and also before a trio retires. That new step failed at first, on the old code, since it damaged one copy 4 s after the other's disk had been emptied.
Two copies can't survive that, so each damage now waits for `ok-to-stop`, as each emptying does.
