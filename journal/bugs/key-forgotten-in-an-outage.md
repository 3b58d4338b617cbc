# A request with a key counted twice if an outage held its window

**Found by** an independent tester of ingest (a model), as a suspicion from reading. A test showed it: a client retried through a hold of five minutes, got 503 all along, and its rows were then in two windows.

**Cause.** A key was remembered for 300 sealed windows. An outage holds the first try's window for 301 s, and then seals them all at once, so the key was gone before any receipt could be given.

**Fix.** A member remembers a key for five minutes from when it *sealed* that window, and for at most 1,800 windows.

**Test.** `OneOffTest.aKeyOutlastsAnOutageThatHoldsItsWindow` failed before the fix.

**Cost.** After an outage, the first request with a key reads more seals.

**Left.** A member that has started since the burst of seals knows only the last 300 windows, which is the five minutes that the manual promises.
