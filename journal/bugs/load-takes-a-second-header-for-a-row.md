# `table load` took a second header for a row

**Found by** an independent tester of fixes (a model), with joined files whose headers differed in case, for a table of only texts.

**Cause.** Headers match without case or punctuation, but [the fix for rows like the header](load-drops-row-like-header.md) compared later lines as they were written.

**Fix.** Both use the same names. Such a line could be either, so the file is refused with its line.

**Test.** `CsvTest.aFileThatCouldBeMisreadIsRefused`, and the script of this name. The case of `HOST` under `host` has moved there from the files that load, since it is this very input.

**Cost.** 0.5 loaded such joined files. Now the second header must be taken out.
