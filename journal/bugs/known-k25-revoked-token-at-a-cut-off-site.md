# A site that is cut off accepts a token that was revoked meanwhile (open; no fix is possible)

**Found by** a reading of the journal, as K25.

**Why it stays.** Take two runs in which a site is cut off, and then restarts or doesn't. In one the operator revokes a token during the cut, and in the other nobody does. No message reaches the site, so it acts the same in both.
In the second run it must save that token's batches and serve its regional feed, as the brief promises. So it does in the first. An old disk is the same: it looks just like a sound one that missed the news.
Only a token that expires bounds this, and `braid token` offers that.

**What was mended.** Such a token [can no longer change the catalog](revoked-token-changes-the-catalog.md) once the cut heals, and a site that is [merely slow](revoked-token-after-site-restart.md) waits for the others' word.

**Test.** The control module's `OpenBugsTest`, expected to fail.
