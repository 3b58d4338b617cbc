# A function that threw `AssertionError` stopped its query

- **Found by** an independent tester of SQL (a model).
- **How it showed.** One row with a value that the function didn't know stopped the query, even behind a `CASE`.
- **Cause.** Every `Error` was taken to depend on the machine.
- **Fix.** Only `VirtualMachineError` and `LinkageError` stop a query, also where a library has wrapped them. The rest give null.
  Every branch of a `CASE` is still computed for every row, which the manual now says.
- **Test.** `HandwrittenQueriesTest.aFunctionThatThrowsAnErrorGivesNull`.
- **Cost.** None.
- **Result.** The tester's script passes.
