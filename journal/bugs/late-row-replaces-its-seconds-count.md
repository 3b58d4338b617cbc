# In a `LATEST` of counts, a late row replaced its second's count

**Found by** the developers, who listed it as a limit of 0.5.

**How it showed.** Three rows on time and one late gave a count of 1.

**Cause.** The late rows' own group had the larger `MAX(ts)`, and so replaced the whole second's.

**Fix.** A late row of the second that the table has moves only the columns that pick the newest row. See [one-table](../one-table.md#one-rule).

**Test.** `LateRowsTest.norDoesOneThatIsTheNewestOfItsSecond`. `drawnBacklogsLeaveWhatTheManualSays` holds 400 drawn seconds of three views against a model that shares no code with the engine.

**Cost.** None.
