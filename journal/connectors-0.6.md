# The agent and the sinks: what they may assume

## Which pings a summary of fping's repeats

The reader assumed one run at a time, each ending in its summary. Real pipes have quiet runs with no first line, runs side by side, and runs that `timeout` kills with no summary.

| Option | Verdict |
| --- | --- |
| Start a new run at more kinds of line | Each earlier fix did that, and broke another sequence. |
| Refuse anything but one run | Shell loops are promised. |
| Count by target, and ask of each summary whether it could be of the pings that are still unaccounted for | Chosen. `FpingLines` does it for pings with lines of their own. It makes up losses only from the summary's own count of them, so no reply becomes a loss. |

The blank line that fping prints before such a summary vouches for it, but isn't needed, since filters drop it.

For `-Q`, the rule is in `FpingLedger`. Totals begin with the run's first target, the only one that is surely its own. A summary that can't include the last report is another run's. One that includes all reports, and at most an interval more,
is their totals. Of anything between, only the pings that are new under every reading count, and the rest are refused by name.

No reader can do without refusals, since each of these pairs prints the same bytes:

| One reading | The other | The agent |
| --- | --- | --- |
| A dead target that is listed twice | A loop of runs that end with their first report | Refuses the second lines. 0.5 guessed the first, and doubled the loop's pings. |
| A report of 3, a kill, and `-q -c 300` | One run whose first 297 pings went to the last agent | Sends 3, and refuses the rest. |
| A first report whose first target is listed twice, with one ping more the second time | A run of that target alone, and its totals | Takes the second, since every short run ends so. The first reading's report then counts twice, which stays a known issue. |
| A report of 4, a kill, and `-q -c 7` | One ordinary run | Takes the second, in silence. Refusing would refuse every `-Q`. This stays a known issue. |

| Also tried or weighed | Verdict |
| --- | --- |
| Tell bursts apart by when they arrive | ssh, filters and a busy machine split and join them, and files have no such time. |
| Read the age of the pipeline's fping | It fails for files, and for any other process group. |
| Take a summary far beyond the reports as all new | Behind `tail -f`, it has a day of pings that the last agent sent. So none of them is sent. |
| Take all lines after a header for that run's list | With two drawn loops side by side, 1,104 of 40,000 inputs were wrong. Asking that a target keep pace with the first left 9 that miss pings in silence, and about 500 refusals, mostly of lists given twice. |
| Demand that pace | With `-t` beyond `-p`, real dead targets fall behind, and their totals would count twice. So pace is only evidence. |

`FpingTest` reads every pair of 18 recordings of fping 5.1, in turn and side by side, and 4,000 drawn loops. The recordings passed while 3% of the drawn loops were wrong: they never had a quiet run and then reports of the same target beside another run.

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

## Where a run ended in a power loss

A sync for each batch would cost an idle probe four a second. So the next run [asks the site](bugs/power-loss-leaves-site-waiting.md), before its own first batch becomes the newest.
