# A script that had taken effect got 400 from the next placer

**Found by** `DrawnScriptsTest`, in 2 of its first 40 seeds.

**How it showed.** A `DROP TABLE` was answered with "no table is named owners", and the table was gone.

**Cause.** The placer died before it answered. The request was sent again, and planned on the catalog that it had already changed.

**Fix.** A request that the catalog shows as served gets 503 then, which says that the outcome is open.

**Test.** `ScriptsTest.aScriptThatTookEffectIsNotRefusedByTheNextPlacer`.

**Cost.** None.
