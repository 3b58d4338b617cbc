# A stop that `ok-to-stop` had approved beside a full disk halted the site

**Found by** an independent tester of ingest (a model), on real processes of 0.3. With one member's volume filled by another program, and a second member stopped on a yes,
both running members answered 503 to every batch.

It is the bug of [ok-to-stop-full-disk](ok-to-stop-full-disk.md), found separately. That file has the cause, the fix and the tests.

**The script** passes now: `ok-to-stop` says no.
