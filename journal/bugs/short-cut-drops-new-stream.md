# An abandoned `DROP` hit a later stream or view

**Found by** an independent tester (a model). It took a cut of 2 s.

**Cause.** The placer guessed whether a request was old from its sender's version, with a list of the objects that mattered. That list had only tables and queries.

**Fix.** The list is gone. The placer asks the forwarding node whether the client still waits, and `ChangeLine` holds later changes back until it hears, for a second at most.
If the answer is yes, any hang-up comes after the question, and so does the client's next change. This holds for every kind of change.

**Test.** `AbandonedDropTest`, with a table, a stream, a view and a query.

**Cost.** A forwarded change takes one more round trip. A hang-up that never reaches the node still looks like a client that waits.
