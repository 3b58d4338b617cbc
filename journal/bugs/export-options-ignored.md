# `braid export` took three small mistakes in silence

**Found by** an independent tester of the clients (a model), as leads.

- `--only flag=TRUE` matched no row and exited with 0, since the text was compared with `true`. Any case is now read, and other words are refused.
- `--without-site` with a misspelt name was ignored. It is refused.
- The unfinished file lay beside the finished one, where `braid run` over the directory read it. It is now hidden.

**Test.** Three cases of `ExportCommandTest`, which failed before.

**Cost.** None.
