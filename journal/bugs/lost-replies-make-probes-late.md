# Sound probes were late when a node's replies were lost

- **Found by:** An independent tester (a model).
- **How it showed:** The node's requests still came, and hedging probes kept it hearing.
- **Cause:** A node vouched for sources by what it heard alone.
- **Fix:** `LostReplies` asks the kernel about up to 25 replies a second on each loop. If TCP is sending them again on two connections, the node counts as refusing requests.
- **Test:** `LostRepliesTest`, and the script for the real kernel.
- **Cost:** A probe that dies then gets the long wait. Without epoll, nothing is noticed.
