# The page called a region exact while its feed left out a site

**Found by** an independent tester of the gateway and the console (a model). With one of Europe's sites suspended and losing half of its pings, the panel said "Exact for europe" and "No anomalies".

**Cause.** The panel took any feed that was on time for whole, and never read its windows' `left_out_sites`, `missing_sources` or `more_rows`.

**Fix.** A region is exact only if the window shown has none of the three. Otherwise the panel says what it lacks. Its rows stay, since they are true anomalies, so the heading no longer says "whole". The panel also said "No anomalies" when a filter hid them, and now blames the filter.

**Test.** `PageEvidenceTest.aRegionIsExactOnlyIfItsWindowLacksNothing`, in Chromium.

**Cost.** None.

**Rerun.** In the tester's script the panel said "Incomplete: europe leaves out fra. Missing: asia."
