# What `braid table rows` saves, `braid table load` can't load

**Found by** an independent tester (a model), following a step of the changelog that first drops the table.

**Cause.** One printed lines of JSON, and the other read only CSV.

**Fix.** A file that begins with `{` is taken as those lines, and they go to the API as they are. Printing CSV would have changed what scripts read, and can't tell null from an empty text.

**Test.** `TableCommandTest.printedRowsAreLoadedAsTheyAre`.
