# A `slower` rule never fired for a prefix that is measured every 5 s

**Found by** an independent tester (a model). Of five such prefixes that became ten times as slow, one alerted.

**Cause.** The usual time came from every fifteenth second, in which four of them were never measured.

**Fix.** It comes from all seconds, summed in windows of 15.

**Test.** `CustomerRulesTest.aPathThatIsMeasuredEveryFiveSeconds…`, which failed first.

**Cost.** One more grouping of the watched paths each second, not measured. The state is as large as before.
