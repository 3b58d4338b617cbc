# A reader skipped live windows after the only console node lost its disk

**Found by.** An independent tester (a model).

**How it showed.** Its console got 410 for windows that were yet to come, until the look-back had passed a replacement of its input.

**Cause.** The replaced version's results were lost and could not be computed again. `InputMarks` needed them only for their marks, and called the reader's window gone.

**Fix.** The window is given, and says `partial`, since those marks are unknown.

**Test.** `ReadersInputsTest.aReaderSkipsNoWindowWhenTheResultsThatItLooksBackOnAreLost`.

**Cost.** Such a window says `partial` although its rows may be whole.
