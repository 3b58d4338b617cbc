# The agent vouches only for what it saw

## The problem

An empty batch says "nothing happened", and an announced route says "not withdrawn since". The agent said both without knowing: after `ris_error` it covered 15 s of 15, a dead connection
was covered for up to 15 s, and a route withdrawn between two connections stayed for good. The fping reader had grown a rule for each complaint, and the last one held back a steady host's rows for ever (2 of 60 pings arrived).

## Feeds

`Coverage` is the one place that starts and stops covering time. It tells a *stall* (TCP may still deliver everything, so a gap is enough) from a *loss* (messages are gone, so the routes go too).
A connection counts only once the feed has answered in its own protocol. A WebSocket pong won't do, since another layer of the server sends it, perhaps before the refusal.
A refusal of the very first subscription ends the agent, since a filter doesn't mend itself. A later one is tried again, at up to 30 s.

| What to do with routes after a loss | Verdict |
| --- | --- |
| Keep them, and log | The old way. The table is wrong for good, and no query can tell. |
| A third `kind`, such as `unknown` | Built second, and taken back. The stream promises two kinds, and a table written as `kind <> 'withdraw'` would keep those routes announced in silence. |
| Fetch the collector's table dump | Hours old, and another host to depend on. |
| Withdraw them all | Built first. The table then lacks routes, as after any start, and has no false one. But nobody withdrew them: `anomalies` doubled their scores for a minute, and they would meet every customer's rule on withdrawals. |
| Withdraw them, with the `as_path` `unknown` | Chosen. Every table drops them, however it is written, and a real withdrawal has no path, so a query can tell the two apart. |

On real nodes a table of 20,000 routes emptied after a close, an error, a kill and restart, and SIGTERM, and filled again each time.

A query that counts changes must leave those rows out, as `anomalies`, the customers' rules and the console do. The end of a pipe changes no route, since that is how recordings are loaded.
Two small claims remain: the 2 s before a stall shows, and a new writer's wait for its first receipt, which must precede the last run's end marker.

## fping

`-Q` prints the same line for an interval, a running total, a report on SIGQUIT and the final summary. The reader now has three parts, each with one question.

- `FpingReports`: which report is a line in? A target listed twice looked like the final summary. Now the lines from a first repeat on wait for what follows: a header means a list with repeats, and more pings or the input's end mean totals.
- `FpingIntervals`: which pings are new? It compares whole reports. One line that can't include its predecessor proves all of them new.
- `FpingRun`: does fping's own total agree? A shortfall is made up, and a surplus is reported. Before, a surplus passed in silence.

Up to 5.5, SIGQUIT starts a new interval, and from 5.6 it doesn't; the output names no version. Two reports that share one period by their headers' clock show the signal. Only the pings beyond the first then count, which is
right for 5.6 and a lower bound for 5.5. 4,000 simulated runs of both kinds give the exact total. We first also took any dip of two pings for a signal, and the ordinary wobble 11, 9, 10 lost nine pings. Counts now decide only until the clock shows the period.

**What no reader can do.** A host that is pinged once an interval and always takes 151 ms prints the same line for ever. With `cumulative` and one ping in N intervals, it prints those very bytes for N intervals, and N has no bound. So whatever
sends the first host's rows in finite time overcounts the second for some N. An option that declares the mode would settle it, but would break every working `-Q` pipeline. So the reader waits eleven intervals, once in a run, and then goes on watching.
At the second ping it stops with status 2 and the number of wrong rows. It used to guess again at every ping, and to skip refused lines while it went on covering time.

A file, or a pipe with more lines waiting, needs no guess, so the reader now guesses only when its input runs dry.

For a running fping this gave something up: 38dce010 never overcounted while a host answered, at the price of never sending a steady host's rows.
The bytes can't settle it, but the command can, and in a pipeline it runs beside the agent. `FpingCommand` reads the command lines of the agent's process group, which also shows an fping behind `ssh` or `sudo`.
Following the pipe itself would be more exact, but a program with fping's privileges hides its open files. A cumulative run is now refused by its fourth report, with only the first one sent. What remains is output whose command is elsewhere, as behind `tail -f`.

An early SIGQUIT was missed because the reader judged reports before it knew the period. Now a report that could repeat the one before waits for three equal gaps. 4,000 more simulated runs, with the signal in the first three intervals, give the exact total.
A signal in the very second in which fping starts leaves the gaps equal, and only a count that is three short shows it.

Debian's fping 5.1 gave the right count in 20 combinations of options and signals, with a target listed twice. But `cumulative` and 5.6 were tested on written lines only.

## A client's backlog

Oldest first is right while the site holds its windows, and wrong once it has given up: the source's live rows then queue behind rows that are late anyway. A receipt's `open_from` tells which, so `Backlog` splits the spool there.
Late files have their own `SendSchedule`, since with a shared one a 429 for the oldest batch limited the source to that very batch. Sending the newest batch first with no such receipt was rejected: it could end a wait that protects the backlog.

On three real nodes, with 100 ms each way and a cut of 30 s, the agent was back in the results within 1 s of the heal in each of three cuts. 38dce010's agent, beside it, took 8 to 9 s. The backlog has two batches in flight where it had four; its time to drain was not measured.

Not built: merging a backlog into a few large batches. A batch that was sent once must be repeated byte for byte, and after a kill the spool doesn't know which were.

## Host names

The JDK's `HttpClient` takes no host with an underscore, or whose last label starts with a digit, though the cluster file does. Refusing them would shut out Docker Swarm's service names, and clusters that already run with them.
`HttpAddress` looks such a name up for each request, for the operator's commands and for Alertmanager. Over TLS the certificate must then name the address.
