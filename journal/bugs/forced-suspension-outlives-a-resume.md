# A suspension's force outlived a resume

**Found by** `SiteRepairTest.aResumeEndsTheForceOfASuspension`, once.

**How it showed.** A site was suspended again, with no force, before the resumed version's first window. The query left it out, and kept its rows in a table.

**Cause.** Whether a table has rows of a site that leaves was judged by the last version before the cut, which had yet to count it again.

**Fix.** Each version is judged by the sites that it counts itself, and is merged with the one before only if both then count the same.

**Test.** `SiteRepairTest.soItDoesIfTheSiteIsSuspendedAgainBeforeItsFirstWindow`.

**Cost.** None.
