# A tab kept one customer's alerts, search and drafts for the next

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** After a sign-in in a second tab, the first showed its old alerts under the new name. After a sign-out or an expiry, the search and the SQL stayed.

**Cause.** `Cluster` took on whatever session the cookie gave, and nothing in the tab had an owner.

**Fix.** A `Cluster` keeps its viewer for life, and checks it before each change. Another viewer gets a new `App`. The tab's storage and each entry of its history name their owner (`data/viewer.js`). A cookie that changes with the login tells the other tabs, also on other ports. A wrong token ends the login before it.

**Test.** The first four tests of `CustomerPageTest`.

**Cost.** One more request before each change.
