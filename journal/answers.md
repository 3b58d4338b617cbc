# An answer proves what it covers

Testers showed five ways in which one-off SQL gave 200 with too few rows. Each took something that one node knew (its catalog, its clock, the start of its log) for the truth.
Now each of those comes from where it is decided: the list of sites from most of the catalog's members, the present from the trio's clock, and the span that a log owes from the catalog.

## The list of sites

| Option | Outcome |
| --- | --- |
| Send the catalog's version with each part, and let the members object | Not enough. If the old catalog rules out every site, nobody is asked. Kept in a narrower form, for a site's trios. |
| Trust the catalog while the placer was heard lately | A woken node reads old beats as new ones. |
| Ask the placer | A deposed placer doesn't know that it is, and its death would refuse questions until an election. |
| Ask a majority, and always refuse without one | A cut-off site could no longer ask about its own rows, which it needs most just then. |
| Ask a majority, and without one answer only questions that name their sites | Chosen. |

A member counts its open vote as a version, since the placer may have told others of a change before it told that member.

## Sites that windows left out

The first guess was to show the files' column `window_left_out_sites`. But a window with no rows has no line in a file, and the tester's very case was such a window.

| Option | Outcome |
| --- | --- |
| Refuse questions over such windows | A retired site is left out for good, so every question would be refused. |
| Call a suspended site's rows `late` | Their receipts said otherwise, and `leave_out_after` differs between queries. |
| Build the report from raw rows alone | Two months of them can't be read in 60 s. |
| A relation of suspensions, to join with | A join doesn't run at the sites, so all raw rows would travel. |
| Keep the spans in the catalog, and expand `left_out()` into constants | Chosen. It runs at the sites, and is just `false` if nothing was left out. |

These were weighed on paper. Only the chosen ones were built.
