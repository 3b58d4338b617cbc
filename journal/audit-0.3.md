# The audit of 0.3

The auditor wrote none of the code, and used Braid as its clients and operators do. Two tools made the record. The *checker* is an outside
program that knows only the HTTP interface, and is not in this repository. The *strikes* are the scripts in
[experiments/audit/strikes](../experiments/audit/README.md#strikes-at-the-mechanisms-of-03). Both keep all that probes send and consoles
get, work out the right answers from the receipts, and compare. Every run is listed below, the failed ones too.

## What is promised, and how it was checked

| Promise | From | Checked by |
| --- | --- | --- |
| Every window equals a fault-free run's, and comes once, in order, with no gap | Brief | Checker; every strike |
| An acknowledged batch is on two machines, and survives the loss of one copy | Brief | Checker; `fencing`, `replacement` and `pressure` compare each member's export with the receipts |
| 99% of windows arrive within 2 s through one cut or crash | Brief | Checker |
| Delayed windows arrive, `late` and `stale` are truthful, and nothing is invented | Brief | Checker |
| A repeated batch gets the same answer; bad input and wrong roles are refused | Interface | Checker; every strike |
| A source that keeps the rules is never late, and a dead one costs its grace and declared failover time | Interface | Checker, in the scenarios with churn; `fencing`, `pressure` |
| Of overlapping batches at most one counts; the same rows in another order are the same batch | Interface | `fencing` races about 300 sets a run through its faults; `faults` |
| A busy site never calls a batch one from the future | Interface | `pressure` |
| A one-off counts once and is never late; with a key it can be retried anywhere | Manual | `faults`; `fencing` sends each to all three members at once, and again later |
| A member restarts on any disk beside a dead one | Manual | `fencing`; the checker's `dead-mate` |
| A spare node gets a dead member's seat after ten minutes | Manual | `replacement` |
| Full disks refuse batches, still take commands, and recover unaided | Manual | `pressure` |
| Sharing and splitting never change a result; all consoles switch versions at one window | Manual | `changes` |
| A `LATEST` table outlives replacements, suspensions, lost disks and its input | Manual | `changes`, with a retention of 90 s; `faults` |
| A query may leave a silent site out, names it, and takes it back | Manual | `changes` |
| A stream can gain a column, and a request that is sent again then counts once | Manual | `faults` |
| The agent keeps order, peers and probes, and survives a bad line | Manual | `faults`, with real RIS and Atlas files |
| Time bounds that can't take effect are refused; a large result is cut short | Manual | `faults` |
| Revoking, logs, secrets and certificates leak nothing | Manual | `faults` |
| `braid sink` delivers each window once; `braid run` over an export gives the cluster's windows | Manual | `outlets` |

**Not checked here:** the console's page, the Kafka sink, regional feeds, the `ingest` list of a site with several trios, alert rules other than a
stopped query's metric, pausing for memory, the live RIS and Atlas feeds, upgrades from 0.2, a real power cut (a killed process keeps
what it wrote), and separate machines.
