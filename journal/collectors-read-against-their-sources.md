# The collectors, read against their sources

A second reader (a model), who wrote none of the code, compared what it assumes at 98e54fe6 with each protocol's own documents and source, as [was done for the connectors](connectors-read-against-their-sources.md).
"Read" means that the source agrees, and "run" that real processes did.

## Prometheus

The sources were the Remote-Write 1.0 specification, Prometheus's queue manager, and blackbox_exporter's `prober/icmp.go`.

| The agent assumes | Verdict |
| --- | --- |
| The body is one snappy block. The fields' numbers, milliseconds, and the stale marker's bits | Read and run |
| Labels are never empty or repeated. Fields 2 and 3 of a request are no samples. | Read |
| A sender tries again after 5xx, and never after 400, 401, 413 or 415. | Read. So a wrong token loses samples at the sender. The agent logs each refusal. |
| A request with a bad sample gets 400, and its other samples may be saved. | Read |
| A repeat has the same bytes. | **False** with `sample_age_limit`, which filters a request between tries. The rest would then count twice if the first try was saved. It is off by default, and the manual now says to leave it so. Knowing each sample instead would cost a digest on disk for each. |
| An `rtt` of 0 is a lost ping. | Read and run. It is also 0 if the exporter can't open its socket, which the manual now says. |

## OTLP

The source was the specification's part on HTTP. The messages are the library's own classes.

| The agent assumes | Verdict |
| --- | --- |
| Success and partial success are 200, and only 429, 502, 503 and 504 are tried again. An error's body is a `Status`. | Read |
| An exporter sends the same bytes again, with or without gzip. | Read and run |
| A point with the flag for no recorded value is a stale marker. | Read |
| An attribute is like a label. | **False:** a text may be empty, and it became null. Fixed. |
| 8 MiB, and no JSON | Allowed, though the specification recommends 20 MiB, and says that a server should take JSON. Both are refused by name. |
| An exporter goes on trying. | **False** of an SDK, which gives up after 10 s. The manual now says so. |

## Avro

The sources were Avro's specification, and Confluent's documents and client for Python, 2.14.

| The agent assumes | Verdict |
| --- | --- |
| The encodings of all types, blocks with negative counts, and the logical types for decimals, dates and times | Read; some are run |
| An unknown or invalid logical type leaves the plain one. | Read |
| A record begins with a zero and its schema's id. | **False:** a serializer can put a GUID in the header `__value_schema_id`. Each such record was named, skipped and committed past, or stopped the agent if it began with a zero. Fixed, and run. |
| A schema's references can be fetched by subject and version. | **False** once the subject is deleted, which stopped the agent. It now asks for deleted ones too, as Confluent's client does. |
| An id names one schema in a registry. | **False** with contexts. The address must then end in the context, as the manual now says. A wrong schema nearly always fails to fit, but need not. |
| A map's keys are UTF-8. | Bad bytes were replaced. They are now refused, as in other texts. |

No real registry was to be had. The mock answers the calls that Confluent's client makes.

## Gzip

| Assumption | RFC 1952 |
| --- | --- |
| A member ends with its checksum and its size modulo 2³², least byte first. | Read. A body of 4 GiB and a little would state a small size, and is refused when it passes that. |
| A node takes one member. | A file may have several, so this is a [deliberate limit](compressed-bodies.md), and such a body gets 400. The agent takes them all. |

## RIPE Atlas's traceroutes

The source was an old version of the probes' own `eperd/traceroute.c`, with real results of 2019 and 2022. Only the openings of Atlas's pages on the format could be read.

| The agent assumes | Verdict |
| --- | --- |
| A `late` or `dup` entry is no packet of its own. | Read |
| An entry with `error` was never sent. | Read |
| Every other entry has `x`, or `from` and `rtt`. | Read. That includes "unreachable" (`err`), which counts as that router's answer. We had missed [the empty entry](bugs/empty-entry-drops-a-traceroute.md). |
| `hop` is a distance. | **False** for 255, the last try after several silent hops. The row keeps that number, and the recipe explains it. |

## With real clients

[real-clients.py](../checks/campaigns/real-clients.py) takes each command from the manual, and changes only addresses. Each collector's run kills the agent three times or more, if there is one, and a node once.

| Recipe | Client | Acknowledged, and saved once |
| --- | --- | --- |
| OTLP | OpenTelemetry's SDK for Python 1.40, with gzip | 515 points |
| Avro | Confluent's serializer with both framings and a reference, five codecs, Kafka 4.4 | 15,580 records |
| Gzip and bare rows | `gzip` and `curl`, with repeats | 26,000 rows |
| Traceroutes | Three real results, played and piped | 2,337 packets |
| SQL | SQLAlchemy 2.1 with psycopg 3.3, pgJDBC, psqlODBC 13 | Each lists and reads a table, before and after its node is killed. |

SQLAlchemy 2 could list no column at first; see [dashboards](dashboards.md#catalogs-and-cursors). No OpenTelemetry collector was run.
