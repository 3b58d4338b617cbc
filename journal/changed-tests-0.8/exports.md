# Exports

| Test | Change | Reason |
| --- | --- | --- |
| `RunCommandTest.anExportLacksTheOlderRowsOfALatestAndSaysSo` | The query with a keyed table must be partial too. | It asserted the bug: no export has that table's rows. |
| `ExportCommandTest.theFileSaysWhichQueriesTablesItCanFill` | Replaced by `aFileWithNoRowsSaysItsSpanAndWhereEachQuerysTablesBegan`. | The file now names every query's tables, and does so with no rows. |
| `ExportCommandTest`, two tests that wanted a file that is not empty | They want the row. | No export is empty now, so that would have asserted nothing. |
