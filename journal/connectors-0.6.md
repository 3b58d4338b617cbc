# The agent and the sinks: what they may assume

## Which pings a summary of fping's repeats

The reader assumed one run at a time, each ending in its summary. Real pipes have quiet runs with no first line, runs side by side, and runs that `timeout` kills with no summary.

| Option | Verdict |
| --- | --- |
| Start a new run at more kinds of line | Each earlier fix did that, and broke another sequence. |
| Refuse anything but one run | Shell loops are promised. |
| Count by target, and ask of each summary whether it could be of the pings that are still unaccounted for | Chosen. `FpingLines` does it for pings with lines of their own. It makes up losses only from the summary's own count of them, so no reply becomes a loss. |

The blank line that fping prints before such a summary vouches for it, but isn't needed, since filters drop it.

Lines that repeat a first report exactly are either its totals or second mentions of the same targets. We used to guess mentions, which doubles pings. `FpingRepeats` now guesses totals, and sends the lines after all if a later report differs.

`FpingTest` has 18 recordings of fping 5.1. It reads every pair in turn, with the same targets and with others, and every pair side by side in ten drawn orders. That found two faults in the first version of this fix: another fping's total inside an open report,
and a quiet run between a report and its total. What no reader can settle: after an `fping -Q` is killed, the next run's summary for the same targets can have the very bytes of the killed run's total. Pings are then missing, and never doubled.

## A window's types

| Option | Verdict |
| --- | --- |
| Ask the node that gave the window | It answers for its newest version, and not at all for a dropped query. Behind a proxy it is another node. |
| An event at each change of version | The reader takes windows from two connections, and would keep a state for each. |
| Types in every event | More bytes for every console, and another value in Kafka's records. |
| Types in every event of a reader that asks | Chosen. |

## A hole in a topic

| After the site has refused a Kafka agent's batch | Verdict |
| --- | --- |
| Go back to the last saved offsets | Batches are in flight together, so later ones may be saved, and would count twice. |
| Keep each batch's offsets, and read only the hole again | A batch that has expired may have been saved, with its receipt lost. Its rows would count twice too. |
| Keep the offsets before the hole, and refuse to start | Chosen. Only the operator knows which is worse. |

## Not solved: where a run ended in a power loss

The spool doesn't sync the end of its newest batch, so the next run ends the old one at too early a time, and the site waits out 10 s. Neither way out was built. A sync for each batch costs an idle probe four a second.
A 409 gives the end of the newest batch, but the old run's `last` must follow the new run's first batch, which is then the newest.
