# An export without a lost site didn't say that the cluster had left it out

**Found by** an independent tester (a model), on real processes.

**How it showed.** Totals that lacked a site had no `left_out_sites`.

**Cause.** Only the code that fetched a site's rows wrote its notes, and `--without-site` skipped that code.

**Fix.** The heading comes from the catalog, and names the sites that the file does without. A window that the cluster gave with such a site names it and is partial. See [the design](../what-an-export-covers.md).

**Test.** `ExportCommandTest.aSiteThatItDoesWithoutIsNamedWithTheQueriesThatLeftItOut`, and `RunOverExportsTest`.

**Cost.** None.
