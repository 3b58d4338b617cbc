# One crash as a trio was added stopped all results

- **Found by:** An independent tester (a model).
- **How it showed:** The new trio never sealed, and every query waited for it.
- **Cause:** A trio's first start needed all three members, and queries counted it before that.
- **Fix:** Members that ran when it opened begin without the third. See [changing-layout](../changing-layout.md).
- **Test:** `LayoutFaultsTest.asATrioIsAdded`.
- **Cost:** The catalog stores three numbers for each trio.
