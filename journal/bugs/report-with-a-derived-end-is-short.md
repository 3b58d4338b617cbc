# A report whose end is derived is short in an outage

**Found by** an independent tester (a model), trying to break [the fix for wrapped reports](wrapped-report-is-short-in-an-outage.md), which had missed these.

A report was still short if its end came from another query's results, from its own first time plus an interval, from `LIKE` on the time's text, or through `unnest`.

**Cause.** I took any comparison of two results' times for harmless, since a time that exists lies before the overdue windows. That is false for a query that is live, and for a time that has been shifted. Patterns and functions in `FROM` were not followed.

**Fix.** Only the times of queries that are as stale count as such, and a shifted one may only be where a span begins. A pattern is a comparison. A time that goes into a function in `FROM` is an unknown bound.

**Test.** Four more forms in `StaleAnswersTest`. Only the script has the live query.
