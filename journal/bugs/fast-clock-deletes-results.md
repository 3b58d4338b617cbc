# With one node down, one fast clock deleted results and started queries days ahead

**Found by** two independent testers (models), of ingest and of the overlay. In a cluster of three, one clock was two days fast and another node was stopped for 15 s. Windows that
were a minute old got 410, and a new query was to begin in two days.

**Cause.** The placer's time was the upper median of the clocks that were up. Of two, that is the faster. The cluster's first window was chosen in the same way.

**Fix.** Taking the lower median would only have moved the bug to slow clocks. The placer now works out between which bounds the median of *all* clocks must lie (`MedianClock`),
counting an absent node with its last clock. Its time runs on from what it was, and moves only as far as those bounds force it. A new placer that knows two clocks that disagree takes
the point between them that every trio has sealed up to. It doesn't act while it knows only its own clock. A cluster doesn't form until most clocks agree within 5 s.

**Test.** `WrongClockTest`: a fast and a slow clock, on the placer and beside it, with the placer or another node stopped. Six of its ten cases failed before.

**Cost.** A cluster with half of its clocks wrong waits to form, and says why.

**Rerun.** Its script and `fast-clock-and-one-stop-expire-results` pass on real processes.
