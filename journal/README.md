# The journal

Each file records one decision: the problem, the options tried, their numbers and why one won. Figures here are from the time
of the decision. [Performance](../docs/performance.md) has the current ones, and [experiments/](../experiments) the code of the options that lost.

## The key decisions

| Decision | File | Related |
| --- | --- | --- |
| Ingest agreement | [ingest-agreement](ingest-agreement.md) | [catalog](catalog.md) |
| Window closing | [window-closing](window-closing.md) | [suspension](suspension.md) |
| Frames and duplicates | [frames-and-duplicates](frames-and-duplicates.md) | [replica-recovery](replica-recovery.md), [stand-ins](stand-ins.md) |
| Transport and coding | [transport-and-coding](transport-and-coding.md) | [small-frames](small-frames.md), [short-queues](short-queues.md) |
| Detours | [detours](detours.md) | [single-faults](single-faults.md), [real-networks](real-networks.md) |
| Catch-up | [catch-up](catch-up.md) | [narrow-cables](narrow-cables.md), [background-work](background-work.md) |
| Placement | [placement](placement.md) | [pacing](pacing.md), [operations](operations.md) |
| The query engine | [query-engine](query-engine.md) | [sql-planning](sql-planning.md), [query-memory](query-memory.md), [incidents](incidents.md) |
| Scale | [scale](scale.md) | [cost](cost.md), [node-runtime](node-runtime.md), [cold-start](cold-start.md) |
| The web console | [console](console.md) | |

## How it was checked

| File | Subject |
| --- | --- |
| [audit](audit.md) | Every promise, checked from outside, with every run |
| [machines-audit](machines-audit.md) | Nine faults on 49 virtual machines, checked from outside, with every run |
| [assumptions](assumptions.md) | The code, read against what it relies on |
| [simulator](simulator.md), [lab](lab.md) | What the two test rigs find and miss |
| [manual](manual.md) | The manual's examples, run as a new user would |
| [baseline](baseline.md) | The commit that speed is compared with |
