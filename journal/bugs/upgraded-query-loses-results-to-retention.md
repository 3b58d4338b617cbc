# Giving an upgraded query a retention dropped its earlier results from SQL

**Found by** an independent tester (a model), on real processes.

**How it showed.** A query that 0.4 had replaced summed to 100 after the upgrade, and to 10 once it had a retention.

**Cause.** Each version that 0.4 had stored began a lineage of its own, and only queries without a retention made up for that.

**Fix.** `FormerCatalog` gives such versions their lineage as it reads them, and the special case is gone.

**Test.** `ReleasedDataTest.everythingIsThere…`, in which the replaced query's versions must share a lineage.

**Cost.** None.
