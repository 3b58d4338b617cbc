# A query that started in the past during a cut lost its table

**Found by** a check that had been held back. A query was started 28 s back, with a retention of 60 s, half a second after a site was cut off. After the heal it stopped with `state-lost`, and one without a table lost its first windows.

**Cause.** The catalog says before which window no query needs input. The placer moved that close to the present, and moved it back when a query started earlier. A site that was cut off never heard of that, and expired the input.
A refusal existed, but only once the site was known to be down.

**Fix.** That window now never passes the oldest from which a new version may start. Whichever catalog a site has last heard of, it keeps what any later one can need.

**Test.** `TableTest.aTableThatStartsInThePastJustAsASiteIsCutOffGetsThatSitesInput`, which ended in `window-gone` before. It replaces the test of the refusal, whose situation now arises only just after an upgrade.
The script that first showed it passes on real processes.

**Cost.** The catalog changes every five minutes for this, and not every 18 hours. A site that is cut off for more than a few minutes stops expiring its log until it is back.
A checkpointed table's spool goes by the same window, so it now always spans the retention time, where it used to reach three quarters of it.
