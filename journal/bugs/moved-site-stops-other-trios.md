# A site that moves whole stops the trios in which it has two seats (open)

**Found by** an independent tester (a model). After all three nodes were copied to new volumes, a small neighbour and the tables waited for `stop-waiting`. 0.5 went on.

**Cause.** A copied log now counts as old, and two of three look like two restored backups.

**Fix.** None tried. The rule stays, since the silent loss that it prevents is worse than this wait.

**Test.** The script, which is expected to fail.

**Cost.** None.
