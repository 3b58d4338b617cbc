# A swap from null replaced a row whose key had another form

**Found by** an independent tester (a model), on real processes.

**How it showed.** A second swap from null got 200 if its key was `::ffff:192.0.2.7` or `-0.0`.

**Cause.** A table keeps the plain form, and `SameRows.digestOf` took the form that was sent. Claims, the order of changes, counts of deleted keys and the checks of loads used it too.

**Fix.** That digest takes the plain form. A batch's identity still goes by what was sent.

**Test.** `SwapTest.itFindsAKeyInAnyForm`, which failed before, and the script.

**Cost.** `table load` refuses two forms of one key, as it does any other repeated key.
