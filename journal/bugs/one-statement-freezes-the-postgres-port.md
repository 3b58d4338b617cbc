# One statement from a tenant stops a node's sessions and alerts

**Found by** an independent tester (a model).

A crafted statement on as many sessions as the node had cores kept all carrier threads for a minute.

**Cause.** Two steps of `ClientStatement` were quadratic: a copy of all tokens for each `current_setting(`, and a search of each parameter's value for each nested `LIKE`. They come before any quota.

**Fix.** Each token and value is looked at once. All patterns of a statement share eight steps for each token, and a statement that needs more is refused. A session gives up its carrier after each message, so a stream of statements holds nobody up for longer than one of them.
That work is still not charged to the tenant.

**Test.** `ClientStatementTest` counts the steps.
