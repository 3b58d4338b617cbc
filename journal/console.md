# The console

An analyst must never take an old second for the present, and must lose none when a gateway dies. The page also had to
build without Node.js and run without the internet. The choices below were made by reasoning and then tested; only one
version of each was built.

## Drawing

The whole page is a function of the address and of the data, drawn again on every change and twice a second. So pause,
history and sharing are one mechanism, and staleness needs no event. A view asks for its feeds while it is drawn, and
feeds that nobody asked for close.

lit-html makes that cheap, and inserts values only as text. It was the one of two candidates (the other was Preact) whose
WebJar resolved. world-atlas's didn't, so the coastlines are a generated 39 KB path. In degrees, that needs no projection,
and d3 was left out. With five regions and the charts open, the page's main thread was busy for 103 and 174 ms a second
in two readings, on a machine with a load above 100 on 32 cores.

## Two gateways, six connections

`EventSource` can't send a token to a second gateway and doesn't notice silence, so the page reads the streams with `fetch`.
A tab needs two or three streams at each of two gateways, and a browser allows six connections to a host. Three tabs would
then block the page's own requests.

| Option | Verdict |
| --- | --- |
| A shared worker holds the streams for all tabs | A second copy of the state, and a protocol between the two. Not built. |
| The gateway sends several queries on one stream | A change to the public interface, which only moves the limit to six tabs. Not built. |
| Streams go without cookies, and hidden tabs close theirs | Chosen. Browsers pool connections with and without cookies apart, so streams can't starve anything else. |

With six tabs in sight against a site of three nodes, every page loaded and was live. The fourth to sixth got only one
gateway, and the sixth got its second once three others were made to look hidden.

## A prefix over time

`anomalies` lists a path only while it is among the 20 worst, so its history gives a chart with gaps. A query for each
click would fill them, but a closed tab would leave it running, and a cluster takes only 200. So recording is a button,
its query is named after the prefix and shared by all users, and someone has to stop it. The first version always started
it 120 s back, which a younger cluster refused.

## Numbers

`JSON.parse` rounds 9007199254740993, and drops the zero of 1.50. The page quotes each number that doesn't survive a round
trip through a double before it parses. That needs no column types, and no recent browser feature.

## What the browser test found

- **A hole after a burst.** Behind nginx, after a reconnection, an export lacked two windows. I suspected the restarted
  node, but its disk had both. The page kept only the range that the view last asked for and the five newest windows, so a
  burst of seven between two drawings lost two until history was fetched again. Now the range slides with the present, and
  the export is off while a second of its span is missing.
- **A network view that was a minute old.** The test passed, but took 67 s, of which 50 went on waiting for a dead node to
  show. I looked at the placer's timeouts first. In fact the view had inherited the map's poll of the same address, at
  60 s instead of 2. A test that asserts no speed can't fail on that; only its duration gave it away. After the fix, a
  detour showed 4 s after a cable was cut in the demo.

## Not shown

In three runs of the demo on that overloaded machine, 102 of 114, 109 of 120 and 115 of 120 windows in the strip were on
time. In the first run, none was late during a cut and a kill. In the others, late windows came both before and during the
faults, so these runs say little about delay. The screenshots are from the third, late marks included. Firefox and Safari
were not tried, nor was the network view with more than five sites.

## One stream for a page

A page opened a stream for each query at each of two gateways, and one more for each history that it loaded. All of them used the browser's pool of six
connections without cookies. Two or three windows in sight filled the pool, and a shared link, which needs history before it shows anything, waited for ever.

| Option | For | Against |
| --- | --- | --- |
| A shared worker that holds the streams for all tabs | Any number of tabs | A second place for the login and for failover, and no use to other clients |
| WebSocket | Not counted in the pool, and subscriptions can change in place | A second protocol at the gateway and through every proxy |
| One event stream with several queries | The same events and the same code at the gateway | A change of queries needs a new request |

We took the third. The new request costs nothing, since each query resumes at its own cursor. History moved to the other pool, that of requests with cookies, so
it never waits behind live streams. With a shared reply, a query that replays could take every turn when the client drains, so the subscriptions take turns at being first.

Smaller choices:

- **A focused row.** Keying rows by prefix keeps the focus only while the prefix stays in the top 20, which is often one second. Keyboard focus now pauses the page, and the bar says so.
- **Late marks** are in the tab's storage and not at the gateway. Lateness is a fact about one delivery, and a replay is always late.
- **An earlier version's columns** are read from its rows, which always have every column. The types are lost, so such a timestamp shows as a number.
- **The editor's check** is a dry run of the real call. The first browser run sent `dry_run` to a node that did not know it yet, which ran the script. A flag that makes
  a call harmless fails in the wrong direction, but the page always comes from the node that it calls.
