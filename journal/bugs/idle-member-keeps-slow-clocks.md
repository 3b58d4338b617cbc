# A member with no senders kept a busy site 4 s behind

- **Found by:** A reviewer of changed tests (a model). It was a known issue.
- **How it showed:** After a cold start, the probes' hedges had left two nodes with no senders. Nine slow clocks then held every window for 4 s, though receipts took 25 ms.
- **Cause:** A source doesn't count as a slow clock while receipts are slow. Each node measured only its own, so those two went by the 400 ms of the cold start for good. We had blamed the long wait for clocks that declare nothing, but it happened just as often when all declared.
- **Fix:** A node that has given no receipt for 2 s goes by the slower of its peers. Letting its own figure fade would make it the first to give up on a sound probe at a slow site.
- **Test:** `FallingBehindTest.soDoesOneWhoseProbesStayWhereTheyLastGotAReceipt`, which was expected to fail. Its site stayed behind in 16 of 20 seeds, and now in none.
- **Cost:** One or two bytes in each message between members.
