# A restore gave queries other views than they were running on

**Found by** three independent testers (models), of the operator's tools, SQL and the gateway. A view was replaced after a query had been made on it. The same rows gave 5 before the
backup and 500 after the restore, which exited with 0. The first tester also saw a restore put an old text from the backup's history in place of the cluster's table
(`restore-rolls-back-definition`), and a later one that stopped queries were left out of the backup, and that one query of a retired site had the whole backup refused.

**Cause.** A definition was a text, but its meaning is that text and what its names meant at the time. The backup listed all definitions and then all queries. The restore took equal
texts for equal definitions, appended the rest, and planned every query last.

**Fix.** The catalog's list of definitions already fixes each one's meaning by its place. Each query now has a place too (`Definitions.bindings`), which the backup carries. A restore
plans each query at its place in the backup's list. It puts the definitions that the cluster needs *before* the cluster's own, so that no standing name changes its meaning. What can't be
restored is named, the rest goes ahead, and the command exits with 1.

The report proposed a graph with ids. Places need no new form for the list, so 0.3 can still read it. The binding is keyed by a digest of a query's text and plan, and not kept in the
query's record, since a suspension renews a version and a replacement can be abandoned; the key is right in both cases with no further code.

A query that 0.3 made has no place. Its backup carries the digest, and the restore tries each meaning that its names ever had until one gives that plan. A backup that 0.3 *wrote* has
neither, so the restore takes the newest meaning that plans, and names the query if there is more than one.

Our first version put the needed definitions at the very front, and an older test failed because the restored list had another order. They now go after the start that both lists share.

**Test.** `DefinitionsTest` draws replacements, added columns and queries, and demands equal plans after two generations of backup and restore.

**Cost.** A restore is refused until an upgrade from 0.3 has finished. A view of the cluster file that was replaced later now keeps the file's text for new queries; the answer says so.

**Afterwards** a developer of the planner (a model) read the guess, and saw that it passed over a newest meaning which this release refuses, and called the one before it certain. A test showed that, and such a query is now named too.

**Rerun.** Its script, `restore-other-view`, `restore-changes-query`, `restore-rolls-back-definition`, `backup-omits-stopped-query` and `restore-refused-for-retired-site` pass on real processes.
