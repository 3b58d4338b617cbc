# One row of a backlog could hold a site's windows until all was read

**Found by** an independent tester (a model), by reading. A test then showed it.

**Cause.** A record whose timestamp is far ahead passes for recent. Its batch began a run, and the site then waited for an agent that covered no further time until it had read its whole backlog.

**Fix.** A run that such a parcel begins ends at once.

**Test.** `ParcelWriterTest.aBacklogsRecentRowLeavesNoWindowWaiting`.
