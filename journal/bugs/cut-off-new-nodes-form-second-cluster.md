# New nodes that could reach no old one formed a second cluster

**Found by** an independent tester (a model), as what remained of `second-cluster-while-growing`.

**How it showed.** In the simulator, five new nodes of a site of three were started behind a cut, and became a cluster of their own.

**Cause.** They were most of their file's nodes, and one of them was at every site.

**Fix.** A cluster also needs an answer from one member of every trio. A growing cluster's file still lists its old trios. To wait for every node would break the manual's promise that a cluster forms with a minority down.
A file that has a new node in every trio and site describes a first start, and nothing that those nodes can hear says otherwise.

**Test.** `IdentityTest.theyFormNoClusterOfTheirOwnWhileTheyAreCutOff`.

**Cost.** A first start waits for a trio that is wholly down. It could have given no results anyway.
