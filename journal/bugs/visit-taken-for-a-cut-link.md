# `status` showed cut links in a sound cluster

**Found by** an independent tester (a model), on 465 machines: 29 of 36 readings had `link-cut`.

**Cause.** A node visits another site every 3 s. Until the first answer came, that path was not "up", and the warning took that for cut. Among hundreds of nodes, some report is always made in that moment.

**Fix.** The warning needs a path that has missed three answers.

**Test.** `RoutesTest.aVisitThatAwaitsItsFirstAnswerIsNoCutLink`.

**Cost.** None known.
