# fping's interval reports give no rows

**The problem.** A report from `-Q` or SIGQUIT has the very lines of a run's totals, and doesn't say which pings it is of. [Two](agent-vouching.md) [rounds](connectors-0.6.md) of guessing had grown to eleven classes: periods learnt from headers,
cumulative counts, the commands of neighbouring processes, a file in the spool. Six known issues remained, each a pair of histories with equal bytes, and the last two fixes had each broken something.

**The rule.** Once an input has had a report's header, no summary gives rows, unless a blank line ties it to pings that had lines of their own. With no such pings the agent exits, and names `--targets`.
We considered taking just the totals of a `-Q` run. They follow the last report with no mark, and after a restart of the agent they would repeat a whole run.

**`--targets`** runs `fping -C 1` once in each period, each round on a pipe of its own. One long `-l` would be cheaper, but prints nothing for a ping that can't be sent, so an outage of the probe's own link would show only after its end. The list at the end of a round has those.

What is left reads lines for single pings, and adds the losses that only a run's totals show. Two cases there were guesses too, and are refused now:

- A second reply to ping 0 with the same time and no stamp is a duplicate, or a target that is listed twice.
- An agent that starts within a run can't know which of the totals' losses an earlier agent has sent. A new test cuts each recorded run at every line, and gives the halves to two agents. It failed on the first draft, which counted again the replies of a target whose lines had all gone to the first.

The lead that a tear leaves a blank line which closes a report went with the reports.

`interval-report-becomes-rows` runs fping 5.1 in eight modes, and gives the agent each run and each pair. On 24 drawn loops, `campaigns/fping-against-the-wire.py` found no miscount.
With `--targets` and 200 addresses, one silent and one with no route, a cluster counted 200 pings and 2 losses in every second after the first three.
