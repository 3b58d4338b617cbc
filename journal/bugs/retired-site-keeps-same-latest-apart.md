# Once a site was retired, two queries with the same `LATEST` disagreed for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** One counted 5 keys and the other 15, over the same sites.

**Cause.** A reader moved only to a table whose reader left no site out. A mend after `state-lost` had the same condition.

**Fix.** It is enough that the other reader leaves out none of the mover's sites.

**Test.** `SameLatestTest.readersMoveToTheTableOfAQueryThatStartsEarlier`.

**Cost.** None.
