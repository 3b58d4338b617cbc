# One tenant's small INSERTs filled a site's link

**Found by.** An independent tester (a model).

**How it showed.** Five of them put 43 MB on a link of 5 Mbit/s, and another tenant's windows came up to 44 s late.

**Cause.** All three members of the table trio sent the tenant's 400 kB of rows, again at each repeat of the request, and ahead of live frames.

**Fix.** A part over 4 KiB comes only from the member that the request names, once, and behind live traffic. The others offer theirs, and one is taken if that member falls silent. Sending it as catch-up passed in the simulator and failed on real nodes: on a link that is known to be narrow, that starts at two packets a second. Asking one member at a time was not tried again, since it [lost before](../rules-as-rows.md#a-changed-rule).

**Test.** `TenantNeighboursTest.aLargePartCrossesANarrowLinkOnceAndComesFromAnyMember`.

**Cost.** A large tenant's request waits up to 1.5 s longer when its member dies, and yields to live frames. The messages changed.
