# Ordinary panels are refused in an outage

**Found by** an independent tester (a model). [The fix for wrapped reports](wrapped-report-is-short-in-an-outage.md) caused it, and no release had it.

A rate over `max(window_time) - min(window_time)`, the newest time's age, and Grafana's grouping by time over a join got 503 while their query was stale.

**Cause.** Every comparison that a time reached was taken for a possible end of the span, also those that the translation adds to `floor`, `nullif` and division.

**Fix.** A test of a group's least or greatest time chooses no rows, unless it is in a filter. And where times are linked, only filters must run up to the present.

**Test.** Three more forms in `StaleAnswersTest`.
