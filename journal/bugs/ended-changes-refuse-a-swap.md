# Changes that had ended got a swap refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** A sound swap got 409 about 2 s after a `DELETE`. So did a tenant's, for 10 s after an admin had swapped several tenants' rows at once.

**Cause.** The swap read the `DELETE`'s intent, but not the earlier batch that ended it. And swaps that shared a session saved one release, which only the first tenant's part had.

**Fix.** A swap reads as far back as a `DELETE` does. A session saves a release for each tenant.

**Test.** `SwapTest.changesThatHaveEndedRefuseNone`, whose first half was seen to fail, and the script.

**Cost.** A swap's first reading takes two more windows.
