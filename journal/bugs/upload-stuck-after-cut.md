# A cut during a large upload left the batch stuck after the link had healed

**Found by** an independent tester of the clients and connectors (a model). After a cut of 28 s in the middle of a 6 MB upload, all 600 rows of the burst were late.

**Cause.** `HttpURLConnection`'s timeouts cover connecting and reading, but not writing. The write waited for TCP's next retransmission, tens of seconds away.
Newer batches passed the hole meanwhile, so the site ended its outage wait.

**Fix.** A `Deadline` covers the whole request, and interrupts its virtual thread, which closes the socket. After a timeout, no newer batch passes a large one
([the narrow uplink](burst-jams-a-narrow-uplink-for-good.md) explains how). A request that was given more than 3 s also ends once its node doesn't answer `/ready` while another does.

**Not chosen.** The report proposed to abort an upload that makes no progress. But progress can't be seen once the bytes are in the socket's buffer, which holds up to megabytes.
Ending a request whenever its node fails the check would starve an upload that fills a long queue, so another node must answer promptly too.

**Test.** `UploadTest.anUploadThatIsStuckInItsWriteIsMadeAgain` timed out before the fix. `SendScheduleTest` checks that nothing passes the batch.

**Cost.** An upload that needs over 3 s is cut off and made again with more time, where a blocked write used to go on.

**Rerun.** The tester's script counted all 1,240 rows, once with three nodes and once through nginx.
