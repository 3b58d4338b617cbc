# Gaps in results

## The problem

After `accept-loss`, a query that reads only the lost site skips the lost windows. Its reader's `LATEST` took that for expired input, and stopped for good with every other site's rows in it.
The reader should count those windows as empty. But all its replicas must count the same windows so, now and in every replay.

## Options

They were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Each console node gives what it finds lost as empty | Nodes step over a gap in growing strides, and each lands elsewhere. One would give a window as empty that another has computed. |
| The input gives the lost windows as empty itself | It can't tell them from those that it gave before the loss, which a replay would then change. |
| End the input's version at the gap | That needs the proof of a cut, for a site that has just forgotten all that it showed. |
| Stop the reader, and fix the gap in its next version | Every reader needs a mend, and readers of one table could get different gaps. |
| **A console node reports the gap, and the catalog notes it** | Chosen. |

## Where it begins and ends

A window that was given and then lost must not count as empty, since replicas may have had its rows. So a node reports a gap only if it has the window before, every other console node lacks the first, and the final stage can't give it.

I first meant to take the node's word for the end too. But a stage asks for windows ahead, so a node with a shorter stride could have sent a real frame from within another's gap before the catalog had spoken.
The placer therefore ends the gap where the trios' input begins again, plus the look-back, or at the reporter's next window if that is sooner. No node can have computed a window in there.

## Cost

A reader waits for the word of every console node, as the input's consoles do, and for one version of the catalog. Reports and versions have one more field.
