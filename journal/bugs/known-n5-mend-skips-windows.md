# A mend whose old text couldn't run skipped windows

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes restarted without a function's jar. After the mend, a console had to skip five windows.

**Cause.** Only the old text can give the windows that a restarted node may have shown. The mend gave those up at once, though the jar could have been put back.

**Fix.** Such a mend gets 409 while the placer lacks the class, unless it is forced. With the jar back it leaves no gap.

**Test.** `MissingJarTest`.

**Cost.** A further step before the query runs again. **What is left:** where the old text can never run, as after a lost table or with a function that crashes the JVM, those windows are [still skipped](../mends.md#the-gap-closed).

That proof was checked again. It holds as long as a result is shown before two disks have it. Storing it first would end the doubt, for a sync and a round trip in every window, and a console node with no live mate could show nothing. That was not built.
