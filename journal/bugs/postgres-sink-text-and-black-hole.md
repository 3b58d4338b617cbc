# One character could end the PostgreSQL sink or its view, and a large write could hang

**Found by** two independent testers of the clients (models), as leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One U+0000 in any window made the manual's view fail for the whole table. | `text` can't hold it. | The view replaces it. The table keeps the exact value. |
| With a database in LATIN1, the sink exited at the first other character, at every start. | The server refuses to convert it. | After that error, the window is written with JSON escapes. |
| A window larger than the sockets' buffers, sent into a black hole, waited for TCP to give up. | `socketTimeout` covers only reading. | The write runs on a virtual thread, which is interrupted. We didn't use `Connection.abort`, since closing a TLS socket waits for a blocked writer. |

**Test.** Three parts of `SinkTest.postgresGetsEachWindowOnce`, each of which failed before. The first reads the view from the manual.

**Cost.** A link under 300 kbit/s needs a larger `socketTimeout` for windows of megabytes. A view that was copied from the old manual must be made again.
