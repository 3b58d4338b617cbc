# Logs that are restored in place pass for current (open)

**Found by** an independent tester (a model). After `cp -a backup/. data` at two members, ten acknowledged batches were gone with no warning.

**Cause.** A copy is known by its files' creation times, which an overwrite keeps.

**Fix.** None tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
