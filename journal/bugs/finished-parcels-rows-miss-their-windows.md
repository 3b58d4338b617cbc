# A killed agent's last rows were late, though the site had waited

**Found by** an independent tester (a model), by reading. A test then showed it.

**Cause.** If an agent dies between storing a parcel's label and sending it, the next run sends the recent rows by carriers. Those went to the windows of the rows' own times. On a feed that lags, such windows had closed before the parcel was packed.
So the rows counted in no window, and none said that a source was missing.

**Fix.** Such a row goes no earlier than the start of the parcel's span, from where the site waits. The label alone gives that time, so two runs that finish one parcel still make batches that overlap.

**Test.** `ParcelWriterTest.theRecentRowsOfAKilledWritersParcelGoToWindowsThatWaitForIt`.
