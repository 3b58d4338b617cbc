# A stream of several queries says that a new query doesn't exist

**Found by** an independent tester (a model).

A node that was cut off ended a new query's part of the stream, where the same query alone got 503.

**Cause.** `EventStreams.serveSeveral` turned the 404 into an `end` before `UnknownNames` could ask the catalog's members.

**Fix.** Such a query waits, with the first window that was asked for, until it appears or the members confirm that there is none. If the stream has nothing else to serve, it gets the 503.

**Test.** `EventStreamTest.aNodeThatMayHaveMissedAQueryDoesNotDenyIt`.
