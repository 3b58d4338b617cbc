# Editing a rule opened an alert that neither text met

**Found by.** An independent tester (a model).

**How it showed.** "Over 100 ms in 8 seconds" became "over 5,000 ms in 1", and fired at 150 ms.

**Cause.** Bad seconds were joined to the present rule by its name alone.

**Fix.** They carry the kind, prefix, limit and `places` under which they were bad. The customer must also still hold the prefix.

**Test.** `CustomerRulesTest.anEditedRuleIsNotMetByTheBadSecondsOfItsOldText`.

**Cost.** An edited rule counts its seconds afresh. An open alert lasts through that.
