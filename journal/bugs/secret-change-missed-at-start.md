# A change of the secret's file while a node started was never noticed

**Found by** two independent testers (models), of the overlay and of the operator's tools. The file was replaced while one node opened its logs. That node went on accepting the
deleted key's tokens, with no warning.

**Cause.** The node read the keys first, and took the file's stamp only when it made the watch, so a change between the two counted as seen. The TLS certificate had the same gap.

**Fix.** A watch starts with no stamp, so its first poll loads the files again. That needs no order between the read and the watch.

Applying the keys ends a node's TCP connections inside its site, which would now have happened two seconds after every start. So unchanged keys are not applied.

**Test.** `FileWatchTest`.

**Cost.** One more read of two small files at each start.

**Rerun.** The script that showed it passes on real processes.
