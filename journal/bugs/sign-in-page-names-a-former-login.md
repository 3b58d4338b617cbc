# A sign-in page names a customer who has signed out

**Found by** an independent tester (a model), in a browser.

A tab that was opened with a wrong token named the browser's login. It went on doing so after another customer had signed in, and its "Sign out" then ended theirs. No rows leaked.

**Cause.** Only a tab that showed data watched the mark of whose the login is.

**Fix.** That page watches it too, and signs out only the login that it names.

**Test.** `CustomerPageTest.thatTabNamesNobodyOnceTheLoginHasEnded`.
