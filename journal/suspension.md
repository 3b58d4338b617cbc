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

That left the few milliseconds of the sync, and a lost disk. The last section replaced all of this.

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
release guessed: for a whole region with consoles, or after a restart in mid-isolation. The operator can force it.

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
