# `ok-to-stop` and `nodes remove` let the last copy of kept windows go

**Found by** a second independent tester of the operator's tools (a model), who suspected it from the code. On real processes the history was too small, and was copied in time. It was then shown in virtual time.

**How it showed.** One of two console nodes got an empty disk. Three seconds after it was ready, `ok-to-stop` said yes to the other, and `nodes remove` removed it, though only that one had the windows of two earlier versions.

**Cause.** A console node is ready once it can give new windows, and fills its holes later. Both commands asked no more than that.

**Fix.** `KeptResults` has the rule that [switching consoles off](moved-consoles-lose-results.md) had, and all three commands use it. That rule went by the lowest synced window of all versions, so one query that is held up
hid every hole above its own. A report now also says how far the node has the versions that have ended. That is one more entry in a list, under an id that no version has, so a placer of 0.3 ignores it.
Of a node of 0.3 the placer knows only the lowest window.

**Test.** `MovedConsolesTest`, for both commands, and beside a query that is held up. All three cases failed before.

**Cost.** Swapping console nodes' disks in turn waits for the copy. `ok-to-stop` of a console node asks every other one, so it takes 1.2 s while any of them is down.

**What is left.** A node that is down reports nothing, so it can be removed whatever it holds.

**On real processes.** A third tester (a model) then showed the loss with large windows, by exchanging both console nodes (`removed-consoles-lose-results`). After the fix, on busy cores, that script first said nothing: `ok-to-stop` still said no to the
second node after the 60 s that the script allows. With 240 s allowed it passed, once.
