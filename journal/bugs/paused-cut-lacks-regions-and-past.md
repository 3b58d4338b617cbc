# A paused second during a cut had no regions and no past

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** A shared link called every region missing, and "The past of" a row gave an error that stayed.

**Cause.** The regional view noted which windows it wanted, but fetched none. The past was asked for up to a window that hadn't arrived, and only once.

**Fix.** The view asks the feeds. The past ends at the newest window, and the page's own questions are asked again after a failure that may pass.

**Test.** `PageEvidenceTest.aPausedSecondDuringACutHasTheRegionsThatReport` and the test after it.

**Cost.** None.
