# A query that was made again answered with the dropped one's rows

**Found by** an independent tester (a model). Consoles got 100, 200, 300, and SQL gave 1, 2, 3.

**Cause.** `Past.of` took in every version of the name that overlapped the kept time. That was meant for versions from before 0.5, which stored no lineage.

**Fix.** A query's past is its lineage and nothing else. `FormerCatalog` gives old versions a lineage as it reads them, where one began just as another ended. A packed file of 0.5 can hold dropped rows under the new version's id, so a node that finds a dropped namesake empties that cache once after each start.

**Test.** `CoverageTest.aQueryThatIsMadeAgain…`, and the script of this name.

**Cost.** That first question is slower. If a cluster goes from 0.4 through 0.5 to 0.6 within its retention time, SQL about a query with no retention begins at its last replacement under 0.4.
