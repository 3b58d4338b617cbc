# A late spell blames a sound site

**Found by** an independent tester (a model), in a browser.

With the page's own site cut off, its spell said "Frames did not come from sin", in the words of a true cut there.

**Cause.** A node named the sites of the producers that didn't answer, which is no evidence when nobody does.

**Fix.** While nothing has come from any other site for 3 s, the wait is put down to that.

The same tester saw a spell of 23 s listed as 10 s, at a node that had been down for part of it. The list is one node's own record. The page now says so, as the manual did. The nodes' lists are not merged.

**Test.** `IncidentsTest.aSiteThatIsCutOffBlamesNoOther`.
