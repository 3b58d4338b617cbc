# A new disk never got back the raw rows of a stream with addresses

**Found by** an independent tester (a model), while checking a record of requests under faults. After one disk swap the member showed `history-incomplete` for good, and a second swap lost the rows.

**Cause.** Our own `PieceCutter` writes the rows of a file that arrived in a span. Files are sorted by address, so those rows lie scattered. `ChunkWriter.texts` took them for a run, and overran its buffer. Our tests and `disks.py` had no addresses, so their rows were in order of time.

**Fix.** The writer takes any rows in any order, and leaves the texts of the others out of the file.

**Test.** `ParquetWriterTest`, which failed before, and `history/refill-fails-on-rows-with-addresses`.

**Cost.** Two more passes over a text column's rows as a file is written, off the live path.
