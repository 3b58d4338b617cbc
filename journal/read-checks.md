# Verifying what a question reads

**The problem.** DuckDB believes whatever a Parquet file says. A question verified its newest 8 MiB, and a scrub the rest each week, so one bit that rotted in between
gave ten wrong answers of ten (`checks/regressions/history/rot-in-older-parquet-is-believed`). Verifying whole files would read a month for each look-up.

| Option | Verdict |
| --- | --- |
| Parquet's page CRCs, or checksums in zstd's frames | Not built. Whether or not a reader verifies them, they cover neither a page's header, nor the footer's statistics, nor the Bloom filters. A flipped bit in the last two silently skips rows. |
| Parquet's encryption, whose tags cover all that | No. Other engines must read the files as they are. |
| Serve the files to DuckDB through our own reader | Its Java driver has no file systems, and HTTP needs an extension and a network. |
| Guess the ranges from the question's columns and conditions | That repeats DuckDB's pruning, and is wrong as soon as that changes. |
| **Ask DuckDB what it read** | Chosen. Its `FileSystem` log has each read's file, place and length. The engine verifies those ranges before it gives an answer or an error. |

The checksums are a CRC-32 for each 4 KiB and one for the footer, which adds 0.1%. They lie in the file, just before the footer, where no reader looks. So they travel with each copy and expire with it.
A file beside it would have needed a life of its own. The first question after a restart no longer reads every file that it links, either.

On a mismatch the node verifies the whole file, sets it aside, and runs the question again. That finds the rows in the log or at another member, or names the gap. Its other files are scrubbed next.

`ReadCheckTest` flips bits all over a file, and would also fail if a later DuckDB stopped logging its reads. What is left: the check reads the page cache a moment after DuckDB did.
A disk that returns a wrong bit only once, for a page that is evicted within that question, [can go unseen](bugs/bit-misread-once.md).

## The same fault elsewhere

- **The open file** grew for up to an hour, and got its checksum from what was read back at the end. That would have vouched for any damage. The writer now sums what it writes.
- **A member that had set a file aside still counted as having its rows,** so `ok-to-stop` let the other copy go. It now counts as copying until it has asked for the file again.

`expiry.py` damages files before it empties disks again, and also before a trio retires. That new step failed at first, on the old code, since it damaged one copy 4 s after the other's disk had been emptied.
Two copies can't survive that, so each damage now waits for `ok-to-stop`, as each emptying does.
