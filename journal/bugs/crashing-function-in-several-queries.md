# A function that crashed the JVM kept all nodes crashing if several queries called it

**Found by** an independent tester of the limits (a model), in the [fix for crashing functions](java-function-hangs-or-crashes.md). With four callers, three nodes died 151 times in 150 s, and went on.

**Cause.** Deaths were counted by version, and the crash note held one version. The node died of the next caller before the catalog had stopped the first, and the note was overwritten.

**Fix.** Deaths are counted by function, and all its callers are dealt with at once, so their number no longer matters. A death inside one function keeps the counts of the others.
The note for `System.exit` and a full heap had the same fault, and now gets a line for each death.

**Tests.** `CrashingFunctionTest` in `simulator`, and `CallMarksTest`. They use the new file, so they could not be run before the fix. The script holds: 9 deaths, the last after 22 s.

**Cost.** A caller that never passes the fatal value is stopped with the rest.
