# Consoles were shown different rows for one window, with no `--force`

**Found by** reading the manual, which admitted two such cases. An independent tester who checked recorded histories (a model) then showed the first on real processes of 0.3.

**How it showed.** At one site of five nodes, two members of the trio were cut off from the rest, and a replacement was accepted. For 9 windows their consoles got the old
text's rows, and the others the new text's.

**Cause.** A planned end didn't wait for console nodes that their mates call down. But two members can seal, and run the whole query between them.

**Fix.** A console node that is down counts as untold, like one at a site that is cut off. The end is then confirmed only once two members of one of the query's trios,
and all of it that are up, have heard of the hold. The old rule for untold consoles also accepted a trio that was down altogether.

**The second case.** Removing a node, or switching a site's consoles off, took it out of the count for a suspension, as forcing does. Both are now refused without `--force`
while the node is silent and in doubt for some query's next window. A node that has been dead for over a minute of flowing windows needs no force, so the usual replacement of a machine is as it was.

**Tests.** `SilentConsoleTest`. Its two tests of refusals got a 200 before the fix, and two more show that ordinary changes still go through.

**Cost.** A query can't be replaced while a console node is down and none of its trios has two members up.

**Left as they are.** A forced suspension, and a first copy that was shown before its twin disputed it.

**The tester's script** was run once after the fix, on real processes, and passed. The replacement got a 503. The second case has no script.
