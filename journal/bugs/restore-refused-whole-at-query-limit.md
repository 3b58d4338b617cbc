# A restore that would pass 200 queries restored nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** The new cluster ran its file's query, and the backup had 200 others. No table came back, and a revoked admin token worked.

**Cause.** The limits were checked after all was in one draft, and their refusal took the revocations along.

**Fix.** `SqlRestore` finds on trial drafts how many queries fit, restores those and names the rest. Tables past their limit are named too. No limit keeps a revocation out.

**Test.** `RestoreTest.queriesPastTheLimitAreNamedAndTheRestIsRestored`.

**Cost.** The placer edits up to ten drafts for one restore.
