# `braid export` wrote windows that a site still held open

**Found by** an independent tester of the clients (a model). A site was waiting for its only source. The export reported success, and `braid run` over it gave no rows in ten windows where the cluster later gave ten each.

**Cause.** The command took a window for final once it had ended. A node exports open windows as they are so far, and didn't say which those were.

**Fix.** The command asks with `sealed=true`, and a node answers 503 unless every trio of the site had sealed the range. A member reports what it had sealed *before* it compared its log with a peer's,
since a window sealed later may have a batch that it still lacks. The command first waits for the last window's deadline, so that an ordinary export of the last second isn't refused.

**Left.** Nodes of 0.3 don't say what they have sealed, so an export through them is as before.

**Tests.** `ExportTest` and `SeveralTriosTest`, which fail without the fix.

**Cost.** A wait of up to 2 s, and a refusal while a site holds a window of the span.

**Rerun.** In the tester's script, the export was refused.
