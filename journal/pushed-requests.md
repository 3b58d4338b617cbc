# Requests that are pushed to the agent

## The problem

An independent tester (a model) could not connect Prometheus or OpenTelemetry. Both push, and send a request again after a 5xx or no reply. So the agent must answer only when the rows are safe, and count a repeat once, also if it was killed in between.
A sample is a second or so old when it comes, so its row is [moved to the present](../docs/sending.md#a-rows-time). The repeat's rows would get other times, and no site could tell that they are the same.

## Options

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Pass each request on as a one-off, with its digest as the key | No state, and any agent can take a repeat. But a repeat that comes 6 s later has old rows, which keep their times, so it is another request and counts again. Keys also last only 5 minutes. |
| Keep every sample's own time | The site then knows a repeat by its rows, but nearly all of them are late. |
| Add the rows to the spool, and note the digest | Those are two files, and late rows are more. A crash between them loses or doubles rows. |
| Store each request, answer, and read the store like a topic | Sound, but the answer would mean one disk. |
| **[Parcels](kafka-parcels.md), with a file in the place of Kafka's offsets** | Chosen |

A parcel's label and its requests are synced before it is sent. The next run asks the site whether the parcel's batch was saved, and sends what was not as late rows. Only then does it listen, and it knows each request by its digest, with how many of its rows are saved.
I first meant to store only the digests, and wait for the repeats. But a parcel has several senders' rows in one batch, of which the site saves one version, so all must be packed again together.

That is three syncs a parcel. If they take longer than `grace`, the agent holds its window, as a slow commit to Kafka does.

[The check](../checks/regressions/connectors/pushed-rows-count-once.py) kills the agent six times, twice while no receipt can come. Two seeds held, with about 12,000 rows each. With the site's answer inverted on purpose, it found 800 rows doubled.
In those runs every open parcel had been saved, so the other branch rests on `KafkaInputTest`, which shares its code.

## What an independent tester (a model) found

- A counter's three samples in one request all got the parcel's time, so `LATEST` gave the first. I had moved rows to the present as any pipe's are, and forgotten that a series is a key. Now each series keeps its order.
- A NaN got 204, and the site then rejected its row. It is now a bad sample before it is packed.

## What an answer means

The agent answered 204 once a parcel had its receipts, whatever those said. A tester (a model) found two ways to get 204 for a sample that was never saved, and the manual had a third.

| Option | Verdict |
| --- | --- |
| Pass each receipt's rejections to their requests | The first plan, and not enough. A receipt lists only its first rejections, and a batch has many senders' rows. After a kill there is no receipt at all: the next run learns only that the batch was saved. |
| Have the site refuse `--columns` that are laxer than the stream's | It breaks senders that work today. |
| **Check each row by the site's rules before it is packed** | Chosen. The agent asks for the stream's `NOT NULL` before it listens, and runs the node's own `RowRules`. |

What a site still rejects is then whole batches, as expired or ahead, and a row's [place](input-order.md) leads from those to its request. Should a receipt reject only some rows even so, as after the stream was made anew, all of that batch count as not saved. That errs on the safe side.
The log stores with each request how many rows were skipped, and every try is answered from it. It doesn't store why, since 250,000 texts would be most of the agent's heap.

## A sample in two requests

Prometheus stores a sample that has its own time once, but sends it after every scrape.

| Option | Verdict |
| --- | --- |
| Let the site know it by its own time | A site would have to index every row, and a ping's row doesn't have its series. |
| Drop what is no newer than its series' last | It drops an overtaken request's samples. |
| A set of the last few million samples | A job that is scraped once a minute is forgotten beside a busy one. |
| **Each series' last two samples, as hashes** | Chosen. Two, so that one overtaken repeat is known. |

This is a bounded memory of keys, like the one that [failed for order](input-order.md). It differs in being stored with each parcel's outcome, in the same sync, and in holding 1.5 to 3 million series. Beyond those, or with a lost spool, a repeat counts again.
The old number of a series was built on `String.hashCode`, which is the same for `Aa` and `BB`. That cost a millisecond then, and would now lose a sample, so the hash is new. It has the value and OTLP's nanoseconds too, so that only a true repeat is dropped.

### Older repeats

A repeat that is older than its series' last two samples counts again. Once the agent has forgotten a sample, these look the same to it:

1. A series' samples of 12:00, 12:01 and 12:02 were saved, and that of 12:00 comes again in another request.
2. Those of 12:01 and 12:02 overtook the one of 12:00, which comes for the first time.

Any bounded memory has such a pair. These were tried on paper:

| Option | Verdict |
| --- | --- |
| Refuse a sample that is no newer than one that its series has forgotten | Nothing counts twice, and the sender is told. But it doesn't send again, so the second history loses its sample. That one is ordinary: a collector drains its queue with several requests at once, and a backfill runs beside live samples. |
| Remember more of each series | It moves the limit, at 24 MiB for each further sample. |
| Keep every sample's hash on disk, for the site's retention | Exact. At 200,000 samples a second that is 138 GB a day, on the agent's machine. |

The first history needs a sender that packs an answered sample into a new request, three samples later. Prometheus repeats only a series' newest, and a retry has the same content, which the log knows. So the agent goes on saving what it can't know.

## What those cost

`push.py prometheus`, with eight senders, alternating with release 0.7 on a machine whose load was about three times its cores. The later build also has [the rows' order](input-order.md), and [covers only read time](covering-read-time.md).

| Rows a second, and µs of CPU for each | 0.7 | Now |
| --- | --- | --- |
| With every value checked twice | 185,000 (3.9), 147,000 (4.5) | 128,000 (5.9), 150,000 (5.1) |
| Texts checked once | 158,000 (3.9), 174,000 (3.8), 232,000 (3.4) | 132,000 (5.0), 117,000 (5.5), 150,000 (5.2) |
| **Addresses too** | 185,000 (4.0), 176,000 (3.9), 167,000 (3.7) | 140,000 (5.0), 140,000 (4.7), 149,000 (4.7) |
| OTLP, measured only with the first | 149,000 (5.4), 152,000 (4.6) | 155,000 (5.0), 141,000 (5.3) |

So remote write is a fifth slower. I expected the new hash to be the cost, but it had 3% of a profile's samples. The second check of each row had 17% at first, and finding and storing each series' last samples about 15%.

### Winning it back

A second profile was flat, and mostly showed cache misses: a request's rows are made long before they are packed, each with its own copy of every label. Two changes followed.

- The second check is left out for values that packing checks as a site does. A parcel's map of samples starts at its size, and a series is looked up once to store a sample, not twice.
- `RecentLabels` knows the last 256 labels of a request by their bytes. Those that series share are decoded and hashed once. More slots would flatter the benchmark, which has only 2,000 targets.

Four warm agents took turns at one cluster, for 8 s each, with `push.py`'s requests. The nodes, the senders and the agent had three cores in all, on a machine whose load was twice its cores.

| Rows a second, and µs of CPU for each | 0.7 | Before | With the first | **With both** |
| --- | --- | --- | --- | --- |
| Round 1 | 77,000 (5.6) | 58,000 (7.2) | 56,000 (6.8) | 63,000 (6.2) |
| Round 2 | 58,000 (6.2) | 58,000 (6.2) | 60,000 (6.7) | 63,000 (6.2) |
| Round 3 | 70,000 (5.9) | 67,000 (6.6) | 77,000 (5.8) | 79,000 (5.4) |
| Round 4 | 75,000 (5.3) | 69,000 (6.4) | 86,000 (5.9) | 80,000 (5.6) |
| Mean | 70,000 (5.7) | 63,000 (6.6) | 70,000 (6.3) | 71,000 (5.8) |

So a row took 16% more CPU than in 0.7, and now takes 2% more. In an earlier run, on a busier machine, the last three rounds gave 6.7, 8.0 and 7.3 µs, which is 19% and 9%.
The rounds differ by more than either change gains, and the agent's core was never full. The rate on a quiet machine has not been measured.

## Bounds

- 8 MiB of OTLP can be four million empty messages, each of which the library makes an object. So the fields are counted first, by the library's own descriptors.
- Avro's reader makes a list of the length that a record claims, and nulls take no bytes. Its limits are system properties. So the agent walks the schema itself, over the library's decoder, and counts the values.
- Prometheus has no Java library for remote write. Its four messages are read with protobuf's `CodedInputStream`.

## Speed

[push.py](../benchmarks/collectors/push.py), once each, with the agent on one core of a machine whose load was about twice its cores:

| | Rows a second | CPU for each |
| --- | --- | --- |
| Remote write | 231,000 | 3.05 µs |
| OTLP | 150,000 | 5.30 µs |

The target is 200,000. I blamed OTLP's two readings of each request and its copies of attributes. A profile showed the collector instead: on one core the JVM picks the serial one, whose young generation stayed as small as the launcher starts the heap.
It paused 1,482 times in 12 s, for 5.8 s in all, and the agent grew to 4 GB. These are OTLP's µs of CPU for a row, once each on a busy machine:

| | Serial | Serial, with 64 MiB for the young | Parallel | **G1** |
| --- | --- | --- | --- | --- |
| As it was | 9.4 | 7.1 | | 5.9 |
| With the two changes below | | 4.9 | 5.8 | **4.2** |

G1 is what the agent had on any larger machine, so the launcher now always names it. It peaked at 1.2 GB, and the serial one with 64 MiB at 0.5.
The client made a new encoder to check each text, which was an eighth of the samples; it now does so only for texts with surrogates. And a request under 2 MB can't have a million fields, so it is read once.

| Rows a second, and µs for each | 8 senders | 24 senders |
| --- | --- | --- |
| OTLP before, alternating with the next | 79,000 (10.6), 85,000 (9.6) | |
| OTLP | 157,000 (4.0), 147,000 (4.3), 174,000 (4.4) | 208,000 (3.6), 200,000 (3.9) |
| Remote write | 173,000 (3.2) | 242,000 (3.0) |

Other work shared the agent's core in all of these. Eight senders, as the script has, each wait for their answer, and leave the agent idle for part of the time.
[avro.py](../benchmarks/collectors/avro.py) offered 220,000 records a second through a real Kafka. In two runs a live query counted 223,000 and 218,000, at 2.1 and 2.3 µs each.

## Not done

OTLP's JSON, histograms, and remote write 2.0 are refused. No real schema registry has been tried. [A second reader](collectors-read-against-their-sources.md) has compared the code with the specifications.

## A hole after a kill

Avro's step in `KafkaInputTest` failed in one run of three: after a kill and a restart, a window waited for the agent, and the export was refused. I first blamed the quick stop that followed, and made the step wait for the seals.
A second reader (a model) rejected that as an easier test, and found the cause in the logs. A parcel takes its span before its label is stored. A kill in between left a span that nobody sent or settled.
The spool now notes each parcel's label as it is packed, and the run after a kill settles it. Anybody may settle a parcel at any time, so no row depends on this. The test is as it was. It meets that moment only by chance, and none aims at it yet.
