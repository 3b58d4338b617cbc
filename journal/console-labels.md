# What the console may claim

Five labels were untrue, each because it was derived from something near the thing that it described.

| Label | It went by | It now goes by |
| --- | --- | --- |
| A region is "Exact" | The feed's window lacking nothing of its own input. 58 of 137 scores differed from the final ones, since a feed sees no other region's routing changes. | Also the feed's `lacks`, which the nodes derive from the plan |
| "Below is 12:03, 4 min ago" over the network | The page's paused time | Whether the view has a past at all |
| "2 of 27 on time" | Stored marks, of which only the late ones were kept to save room | All marks, at about 100 kB an hour, for the last 16 queries |
| "Recorded" | A recording's existence | The unbroken run of its windows that the page has |
| The demo's "A promise was broken" | The oracle's text, whatever an analyst had done | Each query's windows until it is changed |

During a cut the controls had the same fault: they took the stale feed's newest window. The view now computes the regional results once, and the ranking, the time
controls, the charts and the export all read them.

The demo could have given its analyst no right to change the three queries, but trying that is what a demo is for. It can't take the change's time for the end of the check either, since
windows that were held up at a drop never come. So it notes what every console has had, then asks whether the version is still the first, and keeps the last note for which it was.

The editor lost the comments around a statement, since the catalog keeps a statement from its first word to its last. Storing them would make the same script differ from what
0.4 stored, and a script that is applied again would get 409. So they stay in the tab, whose drafts Edit now looks through. Other users see only the comments inside a statement.

At first a partial window also withheld the map's ticks, so a new cluster showed ? everywhere for a minute. A tick says that a region measured something, was read whole
and has nothing listed, which holds for a partial window too. So the ticks stay, and the bar says that the window is partial.

`PageEvidenceTest` guards these with a made-up gateway. They were also gone through in Chromium on `bin/braid demo`, with Oceania cut off, `region_health` replaced and `worst_prefixes` dropped, and none showed.
A query with 20 s of allowed lateness showed as live, with delays counted from its own deadline.
