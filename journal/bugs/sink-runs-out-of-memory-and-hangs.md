# A destination that stood still ran the sink out of memory, and it then hung

**Found by** an independent tester of the clients (a model). With results of 3.3 MB and a table locked for 55 s, both reading threads died of `OutOfMemoryError`, and the process lived on, delivering nothing.

**Cause.** `WindowReader` buffered 64 windows whatever their size, and its threads caught only `IOException`.

**Fix.** It stops reading ahead at 4 MiB of JSON. A thread that dies of anything else fails the reader, so `take` throws, and the sink starts again from the destination's last window.

**Test.** `DeliveryTest.largeWindowsAreNotReadFarAheadOfAStalledDestination`. No test kills a thread.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
