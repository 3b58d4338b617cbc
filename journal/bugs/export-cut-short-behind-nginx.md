# Behind nginx, an export whose node died looked complete

**Found by** two independent testers, of ingest and of the clients (both models). Through the manual's nginx settings, `curl -f` succeeded with 29 whole lines of 300, and with 240 to 404 of 2,000.

**Cause.** nginx asks in HTTP/1.0 by default, so the reply has no chunks and ends with its connection. The kernel closes a dead process's sockets in the orderly way, which nginx took for the end.

**Fix.** While a reply with no chunks runs, its socket has `SO_LINGER` 0, so any close is a reset. That is lifted once the kernel has the last byte. A connection that is evicted
in mid-reply is reset too, since TLS would otherwise announce an orderly end. Existing proxy settings need no change.

**Test.** `BatchesTest.anExportInTheOldProtocolEndsInOrderOnlyIfItIsWhole`.

**Cost.** An event stream in HTTP/1.0 also ends in a reset when its node stops.

**Rerun** of the case that showed it, once, on real processes: with both testers' scripts, the client could tell every cut.
