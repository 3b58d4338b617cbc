# What the agent makes of other tools' output

## The order of route changes

Of 100 prefixes announced and then withdrawn, 85 stayed announced. The agent stamps rows as it sends them, many share a
millisecond, and `LATEST` decides a tie by the columns, where `announce` sorts first.

| Option | Verdict |
| --- | --- |
| A sequence column | Does nothing for streams that exist, or for tables of other things. |
| A new millisecond for every row | Caps a source at 1,000 rows a second. |
| A new millisecond for each row of one key | Chosen. It caps only that key at about 1,000 a second. |

The last two were judged on paper. `--print` does the same within a recorded second, since bgpdump's times are mostly whole seconds.

## Peers and sessions

With no peer, one session's withdrawal deleted a route that others still announced. `peer` is declared with `ALTER STREAM … ADD
COLUMN`. It was first an ordinary sixth column, which would have made a new cluster refuse every binary sender written for five.

A session that goes down withdraws its routes without a message for each. One row could say so, and SQL could compare times.
But that row needs a prefix, and the only honest one, `0.0.0.0/0`, would double every score in `anomalies` for a minute. So the
agent remembers what each session announces, as a bit for each session and prefix, and sends the withdrawals. 
At first a restarted agent had forgotten them, and those routes stayed in the table for good. They are now logged beside the spool. The log and the spool are two files, so a kill can fall between
them. A route withdrawn twice does a table no harm, so an announcement is logged before its row is sent, and a withdrawal 2 s after. Deriving the log from receipts would be exact, but receipts come out of order.
A session that comes up also withdraws what is remembered of it, since its end may have fallen in a gap. On three real nodes the table had 1,686 prefixes after the file below; the agent was killed,
its successor was told that every session went down, and it sent 15,539 withdrawals, which left none.

On RIPE's `updates.20160811.1600` we expected 1,712 prefixes, and the cluster gave 1,686. The expectation was wrong: 1,712 are
announced at some time, and 26 of those end withdrawn by every peer that announced them. This prints both numbers:

    zcat updates.20160811.1600.txt.gz | awk -F'|' '$3 == "A" {t[$4 " " $6] = $6; ever[$6]} $3 == "W" {delete t[$4 " " $6]}
      END {for (k in t) now[t[k]]; print length(now), length(ever)}'

A separate decoder of the binary MRT file, with no bgpdump and no Braid, gave the same: 39,256 announcements and 1,956 withdrawals, 1,712 prefixes ever announced and 1,686 at the end.

Its 22 sessions that go down take no route with them, so only the small tests show that part.

## A row's own probe

A batch has one source, so 999 Atlas probes counted as one. A writer for each would send 4,000 batches a second, nearly all
empty, and the site would wait for probes that report once in four minutes. Instead the agent sends each probe's rows as a
one-off, and only afterwards its own batch for that time. The site waits for the agent alone, and that wait protects the others.

The first version sent ordinary last batches. Two agents that relayed one probe could then overlap, and it shifted rows by a
millisecond after a 409. One-offs overlap nothing, which removed that code. The cost is a request for each probe and quarter second.

## Garbled lines

A JSON parser that meets a cut-off line takes the next good one for its rest. So on a live input the parser gets one line at a
time, and after an error the lines that it swallowed are read again. Pretty-printed input still works. The same trick failed for CSV,
whose parser looks a line ahead, so there each row gets a parser of its own.

## fping and bgpdump

fping's source and its binary's strings gave the list of lines. A final summary now uses up the pings that were already counted,
where it used to forget the target, so a host that is listed twice is right. One case has no sure answer: in a run's first `-Q`
interval, a repeated target is either listed twice or the start of the final summary. It is taken for the summary if it has more
pings, or the very same times. Debian's fping 5.1 gave the right count in eight combinations of options with a repeated host, and
bgpdump 1.6.2 gave the same rows with `-m`, `-M`, `-p`, `-u` and `-t change`.

`-Q N,cumulative` prints the same lines as `-Q N`, with running totals. The agent used to refuse it at the sixth growing interval, by when 10 pings had become 30 rows. Taking differences would give the
right counts, but not the times: the mean has three digits, which soon say nothing of one interval. So a summary that could be a running total is now held back. A count, a loss or a maximum that falls, or a minimum
that rises, proves the intervals ordinary, usually at the second. Three growths prove them cumulative. A count that stays the same is how a dead host looks, and also a total between two pings. We first took it for ordinary, and cumulative intervals shorter than the
time between pings overcounted until the third growth. Such a total grows by one at a time, so a repeat now waits only while that is so, and for ten intervals at most: the two inputs are the same
line for line, and a dead host's losses can't wait for ever. Pings that are over ten cumulative intervals apart can still overcount. Debian's fping predates the option, so this was tested on written lines only.

The live feeds were tested only against stand-ins written from their message formats.
