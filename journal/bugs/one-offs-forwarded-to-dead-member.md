# One-offs were forwarded to a dead member again and again

- **Found by:** An independent tester (a model).
- **How it showed:** Some sources waited 10 s at every node, and got 503.
- **Cause:** A request with no key has one try, and its member was chosen by its source's name.
- **Fix:** It goes to a member that has answered in the last 150 ms, or else to the first that says it can store.
- **Test:** `OneOffTest.aRequestWithNoKeyIsNotForwardedToADeadMember`.
- **Cost:** One more round trip within the site, at a forwarder with no other traffic.
