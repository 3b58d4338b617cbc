# Idle parsers and site stages kept the texts of their last batch

**Found by** reading heap dumps of `full-heap.py` for what nothing counts.

**How it showed.** Streams got one batch of 15 MB each, in turn. From the tenth on, an idle node of 256 MiB refused every try.

**Cause.** A parser was kept for its stream if the batch had few rows, however long they were. And each operator's scratch columns refer to the texts of its last 1,024 rows.

**Fix.** The parser of a large body is dropped. A site stage builds its operators anew after a window of long rows. Clearing each column would need a line in every operator, and in every later one.

**Test.** `isolation/idle-buffers-keep-long-texts` failed before.

**Cost.** A stream whose rows are over 256 bytes pays for new tables in each window.

**Left.** Later stages keep such texts too, up to one frame for each input. Only a full collection counts them.
