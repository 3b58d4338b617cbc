# An agent with one changed address began a second spool

**Found by** an independent tester (a model). After a restart in an outage, a repeated request was saved twice.

**Cause.** The run didn't know its site yet, so it took a new directory, which had no notes of requests, routes or offsets.

**Fix.** An input that keeps notes [waits for its site](../spool-files.md#one-spool-for-a-source-and-site) before it chooses.

**Tests.** `PushedRequestsTest.aRequestIsStillKnownAfterAnAddressHasChangedInAnOutage` and `SpoolDirectoriesTest.ofTwoForOneSiteTheLastUsedGoesOn`.
