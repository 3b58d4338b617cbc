# One tenant's large window stopped the query for all

**Found by.** An independent tester (a model).

**How it showed.** 24 MB of one tenant's rows at a site ended another's events.

**Cause.** Producers cut a result only if it had no tenant column, so their frames passed 16 MiB.

**Fix.** A producer applies each tenant's limits and the fair share, as the final stage does. Its frame lists what each tenant lost, under a hash of the name, and the share that it used. The final stage gives nobody more than that, which rules out gaps.

**Test.** `TenantResultTest.aSiteCutsLargeTenantsSoThatItsFrameFits` and `theResultIsTheSameWhicheverSitesHaveTheRows`.

**Cost.** Producers sort twice. A shared plan's outputs have an optional field more. If several tenants pass 12 MiB together at one producer, and another producer's short rows displace a tenant's long ones, the cut can be deeper than it need be.
