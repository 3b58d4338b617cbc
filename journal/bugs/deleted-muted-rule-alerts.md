# Deleting a muted rule sent its alert

**Found by.** An independent tester (a model).

**How it showed.** A real Alertmanager fired within seconds of the deletion.

**Cause.** An alert outlives its rule by 30 s, and took its muting from the rule.

**Fix.** An alert that was muted when it was last met stays muted once that rule is gone or changed.

**Test.** `CustomerRulesTest.aMutedAlertIsSentOnlyIfItsVeryRuleIsUnmuted`.

**Cost.** None.
