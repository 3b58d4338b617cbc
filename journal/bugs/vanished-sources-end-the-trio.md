# Many sources with long names fell silent, and stalled or ended their trio

**Found by** an independent tester of the consoles and clients (a model), on real processes, with 62,000 sources whose names took 575 bytes each. The trio stalled past its `outage_grace`, or all members ran out of memory. We had [seen the arithmetic](greeting-outgrows-a-message.md) for polls and let it be, and had missed that a vote names each source twice.

**Cause.** A poll names every silent source, and a member's word on a window names those that it gave up on, beside those in its vote. Only their number was limited, so either could pass the 32 MiB of a message.

**Fix.** A trio also counts the bytes of its sources' names, and answers a new source with 429 beyond 8 MiB. That bounds every list of sources at once, and leaves room for several such messages among the 48 MiB that a session may have unacknowledged.
Splitting the lists would have changed the seal's format, and so waited for the upgrade.

**Test.** `LongNamesTest` saw a message of 37 MB before the fix.

**Cost.** A trio takes fewer than 100,000 sources if their names, with their stream's, average over 80 bytes. Sources that a log already holds are still awaited, so the limit doesn't help a trio that is past it as it is upgraded.

**Rerun** of the script, once, with heaps of 384 MiB: 14,558 sources were saved and the rest got 429, no node died, and the query went live again. The script now counts a 429 as an answer.
