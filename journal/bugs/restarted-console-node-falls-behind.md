# A console node that restarted behind a narrow link fell further behind

**Found by** an independent tester (a model). After a restart of 8 s, 0 to 13 of 60 windows were on time.

**Cause, fix and cost** are those of [healed-console-site-floods-its-link](healed-console-site-floods-its-link.md).

**Test.** The script of this name, which now holds. The restarts in `NarrowConsoleLinkTest` passed before the fix too; only its cuts show the cause.
