# Replacements that keep their past

## The problem

After a change of only its `LIMIT`, a 30 s `TUMBLE` reported 1 of 10 losses. A new text began with empty history, and nothing said so. In `scenarios/replace.yaml`, which twice replaces
`anomalies` by a text that means the same, release 0.4 gave 50 wrong answers of 375 against DuckDB. Now it gives none.

## The past

A change of sites already started a version whose input lay before its first window, and replicas replayed that. So a replacement needed only another number: its input begins as far back as it looks,
but not before the query began, nor before what every trio is sure to keep. No message or stored field changed.

| Option | Why not |
| --- | --- |
| Inherit the first version's start | A table that the new text begins would then claim input that has expired. |
| Copy the old replicas' state | It fits only stages that are unchanged, so the replay is needed anyway. |
| Give a new query a past too | `from` does that on request, and results since 0.1 count earlier input as empty. |

`partial` is computed from the catalog when a window is read, so it is the same everywhere, and 0.4's stored windows get it too. The stages' histories would mark too much, since a stage keeps one history for all
its inputs, and `LATEST` reads a window late. `LookBack` walks the operators instead.

## How far ahead

Measured on 15 real nodes at five sites, one run each, beside other work. With one site in a region, every twin replays across an ocean. The figure is the worst window of `anomalies`.

| Links between regions; rows a second | A tenth of the look-back, replayed as live traffic | The same, as catch-up | As catch-up, with a lead by size |
| --- | --- | --- | --- |
| Wide; 100,000 | 0.43 s | not run | not run |
| 4 Mbit/s or three times their traffic; 100,000 | 2.0 s | not run | 0.87 s, switching about 20 s after the request and not 7 |
| 1 Mbit/s or three times their traffic; 40,000 | 9.4 s | 9.0 s | 11.1 s |

The first guess was that CPU limits a replay, and ten windows a second is safe. The links limit it. Catch-up priority alone keeps the old version on time until the switch (0.6 s against 2.1 s in the narrowest run),
but the new one is as late. So the lead now grows with the bytes that a replica takes in, as if each had 1 Mbit/s to spare, and the wait itself brings part of the past live.
The narrowest links have less than that, and there the replaced query still waits, while its neighbour `worst_prefixes` went from 94.6% to 99.0% on time. Always waiting a whole look-back would cure that,
and make every edit of `anomalies` take a minute.

A replacement also takes the old version's slices if the stages are alike, since it holds its whole past at once.

## What it let us delete

Almost nothing: a replacement no longer differs from a renewal in its history, which ended one case in the manual and one limit. Versions, suspensions and feeds exist because consoles must agree on a window,
and the past has no part in that. The count that fell is in [query-life](query-life.md).

## Regional feeds

A feed of `anomalies` sees only its own region's routing changes, so 58 of 137 scores differed from the final result while the page said "Exact".

Giving it the changes that it can still get would not make it exact, since the lost site's are missing. It would also make each feed wait for every other region, and leave those out one by one, with a proof that fails
just when a region with consoles is cut off. That is when feeds are read. So a feed stays regional, and the query's description names the streams and sites that it `lacks`. They come from the plan: a stream is lacking
if its rows cross regions before the last ranking.
