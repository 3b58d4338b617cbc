# Spooled rows that their site refused go to the next run's site (open)

**Found by** an independent tester (a model), on real processes, in [our fix for a slip in --site](slip-in-site-blocks-later-runs.md).

**Cause.** That fix takes any 404 for a site that doesn't exist. A site that doesn't ingest the stream gives 404 too, so the next run saves those rows at its own site.

**Fix.** None was tried. The fix stays, since without it one slip stops every later run, and 0.5 gave any such spool to the next run.

**Test.** `senders/refused-spool-goes-to-the-neighbour`, which is expected to fail.
