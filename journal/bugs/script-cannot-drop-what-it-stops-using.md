# A script couldn't replace a query and drop what only its old text used

**Found by** an independent tester (a model), from the code.

**How it showed.** It got 409 in virtual time.

**Cause.** A drop saw both texts of a query that was being replaced.

**Fix.** It sees the text that the statements before it leave.

**Test.** `ScriptsTest.aScriptDropsWhatOnlyTheReplacedTextUsed`.

**Cost.** None.
