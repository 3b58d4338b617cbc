# The editor said that a script which changed rows had no statement

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** After `INSERT`, `DELETE` or `DROP VIEW`.

**Cause.** It read only `queries` and `definitions` of the answer.

**Fix.** It also reports `dropped` and `changes`. A one-off answer now goes when its text is edited.

**Test.** `PageEvidenceTest.theEditorSaysWhatAScriptChanged` and `anAnswerGoesWithItsQuestion`.

**Cost.** None.
