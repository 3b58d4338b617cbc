# No content of the catalog ends a node

## The problem

A broken invariant stops a node, since its twins carry on. That is wrong for the placer: its successor reads the same catalog, runs the same code, and dies too. Five ordinary changes ended every member that way, also after restarts.

## Options

| Option | Verdict |
| --- | --- |
| Look for obstacles first, and then make the change | What 0.5 did. The two copies of the logic saw different drafts. |
| Add a rehearsal between the two | Tried first. It stopped two of the crashes, but turned sound scripts into a 503, and the earlier look still threw. |
| Catch exceptions around the whole round | One bad query would stop every repair for good. |
| **Make the change itself, in a draft that can be taken back** | Chosen. |

`Draft.attempt` undoes an edit that throws. Each request, each pass and each group of handovers runs in one, and each query's change of sites is contained too. A group that fails is called off with its script, and its caller hears why.
A drop or a stop can't be called off, so it ends the query with nothing after it. The same steps run on a copy when a script is sent, so most refusals come before anything is committed.

Drafting and planning touch no disk, so nothing that is caught is a disk's failure. Storing a version is outside, and still stops the node.

A contained exception is still a bug. `status` shows it as `placer-fault`, and the simulator fails on it.

## Size

Scripts may fill 12 MiB and shared jobs another 12. The placer's own versions may go on to 40 MiB, so that a full catalog doesn't block a suspension. Only growth is refused, so a catalog that 0.5 overfilled can shrink.

## What is left

Running out of memory is not caught, so planning has to be bounded. Code that every node runs on a new catalog is not covered: a node that couldn't follow the catalog mustn't go on.
