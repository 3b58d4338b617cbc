# A cut-off member gave 404 to a new stream's batch

- **Found by:** An independent tester (a model).
- **How it showed:** Another member saved the same batch.
- **Cause:** Only a starting node doubted its catalog.
- **Fix:** A batch's 404 waits until most of the catalog's members confirm that the node has missed no change, and is otherwise a 503.
- **Test:** `BatchesTest.aNodeThatIsCutOffDoesNotDeny…`.
- **Cost:** A 404 takes a round trip to those members. At a site that is cut off, a misspelt stream gets 503 after 4 to 8 s. A request for a WebSocket still gets its 404 at once.
