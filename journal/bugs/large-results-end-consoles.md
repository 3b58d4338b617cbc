# Large results of many queries ran every console node out of memory

**Found by** an independent tester of consoles (a model), on real processes. An analyst's queries each gave a result of some megabytes for a few seconds, on heaps of 384 MB.

**Cause.** A console node kept each query's last window in memory whatever its size, and up to four more that waited to be written. A result may have 16 MiB of JSON, and nothing bounded the sum over queries.

**Fix.** The windows in memory share 32 MiB, apart from those of up to 4 KiB, and the oldest go first. A window of over 32 KiB is written at once.

**Test.** `LargeResultsTest.theNewestWindowsOfManyQueriesShareOneRoomAndTheRestComeFromDisk`, in which a node kept 58 MB before the fix.

**Cost.** A console that is a few windows behind large results gets them from disk. A large window is written, though not synced, before it is sent.
