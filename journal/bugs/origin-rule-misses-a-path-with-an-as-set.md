# An `origin` rule missed a path that ends in an AS set

**Found by** an independent tester (a model). A foreign announcement with the path `64496 64666 {64667,64668}` opened no alert.

**Cause.** Such a route has a null `origin_as`, which passes no `<>`.

**Fix.** The recipe gives it the origin 0, which is nobody's. Counting every null as foreign would have fired all rules for a sender that omits the column.

**Test.** `CustomerRulesTest.aRouteThatEndsInAnAsSet…`, which failed first.

**Cost.** A customer that aggregates its own routes with an AS set gets an alert.
