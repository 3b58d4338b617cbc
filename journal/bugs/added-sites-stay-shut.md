# Two sites that were added under faults never opened (open)

**Found by** the simulator: one of 700 fresh seeds on 78179cb5 failed with `no-export`. Replay it there with `bin/braid simulate --seed 41000351 --sites 2 --storms 1 --storm-seconds 15 --trace`.

**Cause.** Not traced. Both sites' exports said that the site opens once its nodes run, and one of the two was suspended. [An earlier bug](added-site-never-opens.md) showed in the same way.

**Fix.** None has been tried.

**Test.** None yet, apart from that seed.
