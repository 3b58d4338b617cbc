# A rule's form saved other values than it showed

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** After a visit to another view, it showed the old values and saved the edited ones.

**Cause.** Its fields were drawn from the rule as it was first opened.

**Fix.** They are drawn from the draft.

**Test.** `CustomerPageTest.aFormSavesWhatItShowsAfterAnotherView`.

**Cost.** None.
