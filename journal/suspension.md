# Changing which sites feed a query

## The problem

Replicas hear of a catalog change at different times, and some not at all. If a window's sites depended on when a replica
heard, twins would give different frames, which stops the query, or two consoles would show different rows.

## Options

These were weighed on paper. Only the last was built.

**Spans in the catalog, announced by seals.** A site's rows count from one window to another, and a seal says which
catalog version must be known before its window is used. That handles an addition only if every consumer reads some
existing site that announces it, and a new region's stage reads none. It doesn't handle suspension at all, because the cut
lies in the past.

**Fence the site's consumers, cut after the highest window that any holds, and bring the rest up to it.** This was the
starting design. It has three gaps:

- The cut can't be one window for the site. Each query has its own site frames, so one query may hold window W while
  another can never get it.
- A consumer inside the isolated site can't be fenced, and goes on with the old sites.
- Windows after the cut still have the site in their history. A replica that has to replay in the next minute needs frames
  from the site that is unreachable. If a whole region is cut off, all its replicas are in that position.

**A version's sites never change.** Adding, suspending or resuming a site ends a version of the query and starts another
with a new id, exactly as replacing the query does. The new version rebuilds its history from its own sites.

## Why the last

- A frame depends only on its query id and window. A replica with old news can waste work, but can't disagree.
- Nothing from the suspended site is ever needed again.
- The result has a plain meaning that can be checked: the query over all the data except that site's.
- Replacing a query has the same race, since one console could get a window from the old version and another from the
  new. One mechanism now covers replace, drop, stop, add, suspend and resume.
- Only console nodes must agree, and only on one number: where the version ends.

The catalog first sets a hold. Each console node that sees it stops there, or where it already is, and reports that. The
end is the highest report. Every stage obeys the hold too, so a console node that missed the news is starved of the windows
that it must not have. In `ChangeTest` a console site and its final replica hear nothing for 20 s, and stop exactly at the end.

## What the simulator found

The first version synced results every 10 s, since they can be computed again. In 2 of 80 whole-cluster seeds the console
sites lost power, came back without their last few windows, and reported too low a window to a suspension that was under
way. The new version then answered for windows that consoles had already had from the old one. What a node has handed
out is not a cache: it is its vote on the cut. A node now syncs each window right after handing it out, and a final replica
reports the end of its spool after a restart.

Later, a rare seed disagreed again, after a console node with a full disk had lost power. Such a node hands out windows
that it can't store, and a killed one lost the newest, which was still in memory. So a node now writes how far it has come
before it hands a window out, over the same twelve bytes each time. That needs no room, and is synced only when the window
itself was not stored.

That left the few milliseconds of the sync, and a lost disk. The next section replaced all of this.

## What it costs

Two versions run side by side for the length of the history before a planned change, or the new one replays it. For
`anomalies` that is 60 windows. State is not inherited, which hurts a `LATEST` table: it is rebuilt from the kept batches,
and forgets keys that are older. Handing state over was considered, and dropped because a new region has no predecessor to
take it from.

## The console that nobody can ask

A console inside an isolated site could have had a window that nobody outside had: the one in flight, or several if the links
failed in one direction. The first release called that a limit, on the argument that the only cure adds a round trip to every
window. Half of that is true. If site S shows window W, the rest must be able to give W without S. So S's rows must have left S,
and S must know that, before it shows W: one round trip, to some witness. What the argument missed is that the window waits for
the farthest site anyway, about 150 ms, and a neighbour is 10 to 40 ms away. Twins already stand at different sites, so the
witness and the round trip exist. They only weren't required.

These were weighed on paper:

| Option | Why not |
| --- | --- |
| Promise a few windows ahead, durably | The cut then lies above a window that nobody outside can compute, so the suspension never takes effect. |
| A majority of the catalog as witness | It covers any set of sites, but its round trip is longer than the floor. |
| Final replicas only at neighbours | Simplest, but it puts one more hop on the farthest site's path. It is what is left for a final stage that reads site stages. |
| Neighbours keep copies of a site's frames | Another copy of the largest frames, and it needs their whole history. |
| Sync before handing out | The disk on every window's path, and still wrong after a lost disk. |
| **A final replica reads no replica at its own site** | Chosen. No message, no sync, and only the site's own rows take the detour. |

The cut is now also raised to what the final stage's inputs have all given, replicas that have left a node included.

For forgetting, we first tried to make memory more durable, and gave up: an old disk looks current, so no restarted node can be
believed. A node now reports how long it has run, and the placer refuses a cut that rests on a node younger than the window. That
made the file of twelve bytes and the sync after every window needless, and they are gone. The price is a refusal where the first
release guessed: for a whole region with consoles, or [after a restart](#a-restart-during-the-stall). The operator can force it.

**What the rule broke.** In 2 of 6 scripted cuts the suspension was safe and then hung or crawled. The only copy of the last window was
at the one replica that the consumer was no longer allowed to read, and its twin could not compute it. A replica now takes such
a frame from its twin. The first try took one frame at a time, at 0.8 s each, and gained on a backlog of 17 windows only after 13 s.

The rule also leaves a final replica with one sender for its own region, when the other twin shares its site. If that sender
dies, the final replica at the neighbouring site serves the consoles.

Four more things came out of the simulator and a review:

- **A planned change could still cut in the past.** A placer proposed a hold three windows ahead and lost power. Its successor
  published it 8 s later, when consoles had passed it, and then they lost power too. An end that doesn't rest on anybody's memory,
  which includes a drop or a stop with nodes in doubt, now lies after the present.
- **The rule made single points of failure in small clusters.** One in twenty rolling restarts had a window 2 to 3 s late. With two
  sites a console site has only one node that it may read, so there the rule is off, and suspending a console site takes force.
- **It hid a disagreement between twins.** A final replica with one sender has no digests to compare, and went on after the others
  had stopped. In `ChangeTest` the broken query ran two windows too long. A replica that sees a mismatch now tells every final replica.
- **Input that is read late got round the hold.** In about one of 2,500 two-site seeds, a site that had missed a planned change
  finished the window at its end. The query read only earlier windows, so that needed no frame that the hold forbade. A stage now
  stops as many windows before the limit as results lag behind it.

## A restart during the stall

The audit's `suspend-faults` cuts a site off and kills the placer, a console node, 8 s later. The suspension was refused for as long as the cut lasted.
The refusal was right on what the placer knew. The site might have got through to that one node, which might have shown a window and died.

| Option | Why not |
| --- | --- |
| Keep "stalled at W" on disk, and sync before going on | A disk from a copy made during the stall says the same. And the suspension would wait for the node's return. |
| Believe its last report, which said that it was stalled | Tried, by switching the gate below off. In `SuspensionTest` consoles then disagree, whether the node stays dead or comes back on an old or an empty disk. |
| Doubt only nodes that run the last two stages | In a small cluster that is nearly every node. |
| Have the placer hold every query when a site falls silent | Every heal would wait for a catalog change, and results would no longer flow without a placer. |
| A mate confirms every window | A round trip and a second process on every window's path, twice. |
| **Ceilings that mates note ahead of time, and that come down in a stall** | Chosen. |

This is the "promise a few windows ahead" that was turned down above, with two differences. The promise is kept in the memory of running mates, not on a disk.
And a stalled node takes the unused part back, so the cut can lie at the first window that is held up. A ceiling never raises a cut: if one would, the
suspension is refused as before.

What makes it hold:

- A node that starts has no ceiling, so a life that its mates never hear of passes on nothing.
- Any one mate may note a pledge, so the placer needs the word of all. A mate speaks only for windows from 7 s after it first heard the node, since it may
  have noted pledges in an earlier life.
- A mate notes no pledge that was made before a hold that it knows of, and no pledge passes a hold. So what it reports after the hold is final.
- Replicas' frames pass the gate, and so do the windows that a console node takes from a final stage that reads site stages. Without the second gate,
  consoles disagree when the cut is one-way.

It costs two small messages and their answers a second for each node, inside the site. The first window after a start or a stall waits for one round trip there.
The danger is to availability: a node with no mate passes on nothing. So pledges bind only where the mates are most of a trio that the query reads, and it
would be stalled anyway. Beside a mate of an older release a node doesn't wait, and nobody vouches for it.

| Evidence | Result |
| --- | --- |
| `suspend-faults`, unchanged, on real processes, once | Passed. The suspension was done 9 s after the kill, with the node still dead. |
| `upgrade-rolling` from 79992af, once | Passed, with no late window |
| `suspend-doubt`, whose node fails 3 s into the stall, once | Still refused, as it expects |
| 400 seeds of `SuspensionTest`'s node that changes sides and fails at random | All consoles agreed. Two thirds were suspended. |
| The outside checker's `site-restart` with 15 nodes, once each | Passed, with a worst window of 18.9 s against 21.4 s for 79992af |
| The same with 45 nodes, three times, at load averages of 43 to 170 | **Failed**: statuses came late, and once windows did before any fault. So did 79992af, once. Nothing was wrong, missing or lost. |
| Its `chaos`, once, at a load average of 125 | Invalid, with no window on time. Nothing was wrong, missing or lost. |
| 300 default seeds of the simulator | All passed, with 127 suspensions confirmed. Their cuts are mostly too short for testimony to count. |

A node that fails in the first 5 or 6 s of the stall, before its ceilings have come down, still holds the suspension up. So do two mates that both restart.

The new tests also met a 503. A request that came just as a catalog member was replaced, with another one dead, waited 4 s for a placer that needs up to 6. It now waits 8.

## Two sites and a third

Two sites and a small third one for the catalog's majority is a common shape. Yet losing one of the two needed `--force`: the rule counted the sites that a query reads, where its reason, a second sender, only needs a third site to run at.
`sites/guest.py` had been given a third ingesting site to get past that, and its dead node had been blamed. Whether there is a third site is stored with the version, since a proof can't rest on a topology that the lost site may not have heard of.
Regional feeds are left as they were, as they must do without the rest. The cost is one more hop for such a query. `OneCrashTest` has no late window in that shape.

## A new site beside a silent one

A query that reads only a silent console site still keeps a new site shut. If that site is only cut off, its consoles would get windows that lack the new site's rows and don't say so.

| Option | Why not |
| --- | --- |
| A suspended site serves such a query only on a lease | A region whose cable flaps would hear of its suspension, and then lose its feed just when it needs it. |
| Its windows say in advance that they count no new site | A new field for every client to heed. |
| Let the new site save, and call all its rows late | Probes would stop resending rows that then count in no window. |

The first two also do nothing for a site that was cut off before it was suspended. So `site add` goes on naming the query, and the command that gives the old consoles up.

## A new site that is suspended before it opens

Seed 258 suspended a site that was still shut. Such a site opens all the same, left out from the start. But a baseline is taken to have rows of every site that it doesn't list as absent,
so a query whose table could no longer be rebuilt refused to leave the site out, and each try to open it was called off. A site that has never taken a row is in no baseline:
`BaselineChoice` now lists it as absent in the change that opens it, and keeps a reserve for its resume, as for any other site that is left out.

## The proof, as built

Here the cut lies in the past, and the site's own consoles can't be asked. Three rules keep them from having seen a window that the
rest will never get.

- **No site finishes a window alone.** A final replica reads only replicas at other sites. If the final stage reads site stages
  directly, console nodes read only final replicas at other sites. So whatever a site has shown, nodes outside it can give too.
  The rule is off for a query that reads no other site, or has no third to run at.
- **Only a node that has run since before the window speaks for it.** One that is silent, or has restarted, is *in doubt*,
  unless it fell silent over a minute before the window, or its site mates vouch for it.
- **A node's mates know how far it can have come.** It pledges to them a ceiling for each stage that it passes on, and goes higher only once
  one of them has noted a new pledge. Ceilings stay five windows ahead, so flowing windows never wait. After 5 s of a stall they come down to
  what the node has given. From then on it may die or lose its disk, and its mates vouch for it if all of them keep running.

Each query is judged by itself, and so is one that leaves a site out by its own option.

| Nodes in doubt | The query |
| --- | --- |
| None of them is at a console site | Goes ahead |
| All are at one site, and that rule is on | Goes ahead |
| Any other case, such as a whole region with consoles, or a console node elsewhere that fails in the first 6 s of the stall, or along with a mate | Waits, unless an operator forces it |

Pledges apply at a site that the query reads, with two other members of a trio on the spot, if the query reads two more sites. There a node whose
mates are all down passes on nothing new. Mates vouch for an hour after a restart.
