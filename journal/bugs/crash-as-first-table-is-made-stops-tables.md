# One crash just before the first table left all tables dead

- **Found by:** An independent tester (a model).
- **How it showed:** `CREATE TABLE` got 200, and every `INSERT` 503.
- **Cause:** A trio's first start needed all three members, and queries counted it before that.
- **Fix:** Members that ran when it opened begin without the third. See [changing-layout](../changing-layout.md).
- **Test:** `LayoutFaultsTest.asTheFirstTableIsMade`.
- **Cost:** The catalog stores three numbers for each trio.
