# Checking the assumptions

Three models that wrote none of the code read it against what it relies on, looking for lost data, wrong answers, leaked
secrets and ways for one client to stop a node. Findings come from reading unless a run is mentioned.

| Reading | Covered |
| --- | --- |
| First | `wire`, `storage`, `client`, the parsers in `frame`, the node's disk and UDP shell, most of `gateway`, and the overlay's datagrams, sessions and races |
| Second | Nearly all of `sql`, the operators' expressions, joins, rankings and sliding groups, the finishing of aggregates, `runner`, the agent, exports, alerts, the overlay's coding, the plain JSON reader, and most of the console's `data/` |
| Third | All of the main code of `wire`, `platform`, `frame`, `cluster`, `client`, `agent`, `sql`, `gateway`, `node`, `admin`, `cli` and the console's scripts; the operators' accumulators; and what changed in the other modules from `1efb5bc` to `9c8d5a8`, apart from `lab` after `79992af` |

**Not read by any:** the simulator's faults and operator since `1efb5bc`, `lab` since `79992af`, and whatever changed after `9c8d5a8`.

## What was compared

| We rely on | Source | Result |
| --- | --- | --- |
| A synced file's name is durable only once its directory is synced | `fsync(2)` | The node syncs every directory up to its root, again after a rename, and stops if a sync fails. **The client's spool synced no directory.** |
| `fdatasync` covers a change of size | `fsync(2)` | It does, so `force(false)` is enough for appends. |
| A GCM nonce never repeats under one key | The JDK's check as quoted in public code: it compares only with the same cipher's last nonce | The JDK is no guard, and none is needed. The key comes from the sender and 63 bits of `SecureRandom`. The nonce is a counter that lives in the same object as those bits, so evicting a cached key doesn't reset it. |
| Turning off auto-read stops a pipelining client | Public copies of Netty's `ByteToMessageDecoder`, not our exact version | The decoder reads on only while it has produced nothing, so the queue is bounded. Each queued message is released, also after a close. |
| A stream that ends inside an event drops that event | The HTML standard's section on server-sent events, as quoted by other parsers | The server's events are whole. **`WindowReader` took a bare `data:` at the end for window 0.** |
| Alerts are identified by their labels, carry RFC 3339 times and must be resent | Prometheus's "Alerts API" and "Sending alerts" | A lease of 60 s is renewed every 15 s. **Rows that differed only in numbers became one alert.** |
| `HttpURLConnection` refuses a header with a line break | Public copies of its source | It does, with an unchecked exception that **quotes the token**. |
| Calcite's validator has checked whatever it lets through | `SqlValidatorImpl` of our version, 1.42 | **Not always.** It checks no negative sort position, and none that has `NULLS FIRST`. It takes a `USING` column from the first two tables that have it, and guards that only with an `assert`, which is on in tests and off in a node. |
| Calcite simplifies nothing, so its null and overflow rules never apply | The same, and runs | True: only its parser and validator run. Its types matter only in what they refuse. |
| A pattern of `DateTimeFormatter` refuses an impossible date | What we knew of its resolver styles; a test now holds it | **By default it doesn't:** it moves 30 February to the month's last day. |
| Any square part of a Cauchy matrix can be inverted | Our code alone | Repair and source indexes never meet, so no pivot is zero. A rebuilt frame is also checked against its digest. |
| A try-with-resources can take any exception from `close` | A test | **Not the one that its body threw.** A refusal left `StreamWriter` as "Self-suppression not permitted". |
| `HttpClient`'s connect timeout covers a WebSocket's handshake | A test | **It doesn't,** so the agent waited for ever on a server that accepted and said nothing. |
| `tryLock` returns null for a file that is locked | A test | **Only if another process has it.** Within one process it throws. |
| Tokens | Our code alone | HMAC under a key derived for that purpose, compared in constant time before anything is parsed. Expiry and revocation are checked on cached tokens and running streams too. A session can't prolong itself. |
| An export that fails can't pass for a whole one | Our code alone | It ends with an error line and a reset. On a real trio, `braid run` over an export gave the 14 windows that the node had served. |

## SQL against DuckDB

The generated queries of [planning SQL](sql-planning.md) qualify every name and use only well-behaved forms, so the model wrote
about 250 more for what they avoid: nulls, `NOT IN`, aggregates of no rows, casts, overflow, aliases that hide columns, `USING`,
and syntax that Calcite parses and Braid never meant to support. Queries ran whole, in slices and started late, beside DuckDB.
Lone expressions were compared with the manual.

Three-valued logic, `NOT IN`, empty aggregates, division, decimals, text order and the order of nulls were all right. The faults were at
the edge of the grammar, where the binder took Calcite's word or ignored an operand:

| Query | Gave | Now |
| --- | --- | --- |
| `a LEFT JOIN b USING (k) RIGHT JOIN c USING (k)` | A null `k` for `c`'s unmatched rows | Refused |
| `COALESCE(n, 0.00000001)` or `GREATEST`, with an `n` too large for eight decimals | The constant, since the overflow was skipped as a null | Null |
| `CAST(ts AS VARCHAR FORMAT 'YYYY')` | The whole time | Refused |
| `(SELECT SUM(outer.n) FROM …)` | A sum for each row, where SQL sums the outer rows | Refused |
| A one-second window with an offset of half a second | The window with no offset | Refused |
| `ORDER BY -1` | A plan that threw when it was run | Refused |
| A script saved as Latin-1, through a node | `'Zürich'` with a damaged letter, which matches nothing (by reading) | Refused |
| `SELECT NULL AS x`, and `%` of doubles | Calcite's refusal | They work. `NULL` beside `AND` or `+` may still need a cast. |

A wrong guess: three queries that sort by an aggregate or a rank seemed wrong too. The comparison had re-sorted DuckDB's rows.

Then a throwaway program swapped tokens and tables in those queries at random. Of 10,174 mutants, 4,106 were planned and 4,063 agreed with
DuckDB. It reported 38, and none was a wrong answer: `ROW_NUMBER` with no order, medians that DuckDB cuts to a decimal's scale, and an
ugly refusal of a column inside `VALUES`. It left out `LIMIT`, whose ties DuckDB breaks otherwise.

## Files and tools as people use them

Sample CSV, JSON lines, SQL, Atlas, bgpdump, cluster and key files were saved again in 288 other ways. Only spaces after a separator
were misread. The rest of this table came from reading, and each row has a test.

| Input | Was read as | Now |
| --- | --- | --- |
| **fping in a shell loop** | The first run only: later summaries were taken for the totals of earlier ones | Every run. With fping 5.1, three runs of six pings saved 18 rows. |
| `0,250` | 250 | 0.25 |
| A CSV header with a quoted comma | Columns shifted by one | Read by the CSV library |
| `a, b` under the header `x, y` | `" b"` | `"b"` |
| `20270105104000`, even with `--time-pattern` | Milliseconds, in the year 2612 | By the pattern, or refused |
| A local time in the hour that autumn repeats | The earlier one | Refused, unless it only sets a replay's pace |
| `1.10` in JSON, for a text column | `1.1` | `1.10` |
| Rows with a `region` and no `site`, in `braid run` | One site in every region, so `GROUP BY site` repeated it | The site is the region. A site in two regions is refused. |

Text is not normalised, so a decomposed `ü` differs from a composed one, as in DuckDB.

## The client and the node

The outside checker never runs the client. Each of its faults has a test in `ClientTest`, except the first, which would need a real
power cut. The tests were not run against the old code.

| Fault | Now |
| --- | --- |
| A power cut could lose a spooled batch that had been synced, since its name had not. | The directory is synced too. |
| A 408 for a slow body, or a 421 from a node outside the trio, set a good batch aside for ever. | 408 is tried again. Only 400, 409, 413 and 422 set a batch aside. |
| After the clock stepped back, rows stayed in memory until it had caught up. | They are spooled and sent every 250 ms. |
| A restart with a slightly earlier clock overlapped the last run's batches, and got 409. A test had slept 5 ms between two runs. | The spool remembers where the last batch ended. The sleep is gone. |
| A clock set from 1970 to the present would have written 15 million empty batches. | At most an hour of a gap is covered. |
| Each refused batch ended one of the four sending threads. | The rest are still sent, and the refusal is still reported. |
| A token file of two lines printed the token, and hung. | It is refused at once, unquoted. |
| An event cut off after `data:` became an empty window 0. | The reader connects again. |
| Spooled batches went out under the next run's columns. | The spool records its columns, and won't open under others while it holds batches. |
| Half a surrogate pair was saved as `?`. | Refused |
| A 3 MB body of a million `{}` rows ran a 384 MB node out of memory, if the stream had 33 columns (run). | A batch has at most five million values. |
| A one-off row with an extra field and no `ts` was rejected, lest a misspelt `ts` be stamped in silence. | It is rejected only if an extra field looks like a time. |
| Rows that differed only in a number became one alert. | Further rows get the label `braid_row`. Labelling by the query's keys would be steadier, but would rename every alert that is firing. |
| A damaged `catalog/vote` passed in silence for a lost one, and a rename on a full disk threw. | Damage is logged and recovered from peers, and the write reports failure. |
| An Alertmanager password with a `/` or `^` was quoted in an exception. | The message leaves it out. |

The third reading, and trying the manual's examples, found these. Each has a test that failed on the old code, except the two
marked †, whose tests came with the fix.

| Fault | Now |
| --- | --- |
| **One node's 421, 401 or 404 stopped a writer,** though the other two would have saved the batch. A replaced node answers 421. | Such a refusal is final only once every node has given it. A majority would fail sooner on a bad token while a node is down, but would stop a probe whose list had two replaced nodes. |
| A listener that threw ended one of the four sending threads in silence. | The batch is settled, and the writer reports the listener's failure. |
| A proxy's path prefix was dropped, and its error page was reported as bad JSON. | The prefix is kept, and the status is named. The page is still not final, since a proxy can be mended. |
| A stream with a space or a comma in a column's name refused every batch of the Java client. † | The description is compared whole before it is parsed. |
| The agent counted pings again from fping's cumulative intervals. | It stops once a target's count has grown in six intervals running. The test's input is made up, since fping 5.1 has no such mode. |
| `braid_warning` left out the replicas' warnings. † | `Member` lists those of all its parts. |
| Every replica and query version that had gone left an empty directory. | A directory goes with its last file. |

## Left as it is

- A node that starts on an old or empty disk accepts a token that was revoked since, until it gets the present catalog. It can't tell
  that from being cut off, and a node that is cut off must go on taking batches.
- A forged datagram costs a key derivation, with no limit on the rate. Opening one under the wrong secret took 3.4 to 8 µs once
  compiled, against 0.4 to 1.2 µs for a good one (three rounds of 100,000, in one process). Receiving it costs more than that here, and a
  limit would let forgeries crowd out real new sessions. Keep the peer port behind a firewall.
- A session is never given a new key, and the cluster's secret opens all recorded traffic. Mending that takes a key exchange, which
  old nodes don't speak.
- The first five of fping's cumulative intervals are still counted, and more if some interval has no ping.
- A column's name outside Latin-1 can't travel in the `Braid-Columns` header, so the Java client's batches for such a stream should be
  refused and set aside. This was not run. JSON is not affected.
- The warnings `reload-failed` and `alertmanager-failing` are in a node's log and metrics, but not in `braid status`.
- The agent reads its token file once, so a new token needs a restart.

## Fault tests that changed

These were read, not run.

| Change | Judgement |
| --- | --- |
| `aStandbyIsAskedWhenBothRacersAreAliveButStuck` had gone from 1,200 to 2,200 ms, when the system got a second slower (944 against 1,944 ms, both run). | **Restored** to 1,200 ms. |
| `aSaturatedMemberDoesNotBlameItsSources` had kept its load on for an extra second, which stepped round a real failure. | **Restored.** |
| Ingest's test network resends a request after a brief cut, so nothing covered one that vanishes. | **Covered** by `aRequestThatVanishesInACutIsWaitedFor`, for cuts of 410 ms and more. Shorter ones still aren't. |
| `aStarvedTrioAddsNothingToItsSourcesRepeats` had gone from twice the healthy bytes to three times, with an average that cheap repeats could lower. | **As strict, on the whole.** Twice is back, for sources that don't hedge. For those that do, bytes are counted for each distinct handing of a batch to a node, so repeats hide nothing. Its margin of 10% was set after 0% failed at 1.6%, and allows a total of 3.3 times. |
| Three tests in `ChangeTest` held that a node remembers its last window through a kill, a power loss and a full disk. They went with [that mechanism](suspension.md). | **As strict about answers, and weaker about progress.** `SuspensionTest` runs the real placer, cuts the power just after a window, and fails if two consoles differ. Where the old tests wanted the right cut, it wants a refusal. The kill and the full disk have no test of their own now; the new rule goes by a node's age alone. |
| `RandomFaultsTest` in `results` puts twins at different sites. | **Narrower, and fair:** the placer does so too, given two sites. |
| `wantsFollowTheSubscribersAndEndWithThem` has frames of 5,000 bytes instead of 500. | Same assertions. It no longer covers small frames. |
| `SimulationTest` excuses one known limit instead of two, and lists what must have happened. `detoursDieOneAfterAnother` has lower limits. | **Stricter.** |

## The docs

On the first release, in a fresh clone with an empty Maven cache, no `../shared` and two cores of a busy machine, both of the README's
commands passed. The demo took 2.5 minutes with its build, with no wrong answer but only 72% of windows on time. The tests took 17 minutes.

A second run of the tests, at `6459c6e`, was stopped after 30 minutes in its last class, `ConsoleTest`, on a machine that kept pausing it. Two tests
had failed, and both passed on later commits. One expected an old message. The other, `twinsThatDisagreeStopTheirQueryAndNoOther`, saw the query run
two windows too long. That was a real fault, and no matter of timing: it fails at the parent of `1eb352c` and passes there, where a replica
began to tell the final replicas of a dispute.

The examples for sending, HTTP, `braid run` and SQL, and most of the operator's commands, ran from a
release's archive, with three nodes where they needed a cluster. One was wrong: the Java example wrote and read with one token. `systemd-analyze verify` and `promtool` accept the unit, the rules
and a scrape. **The unit has not run under systemd, nor the dashboard in Grafana**, which our package sources lack; its metric names were compared
with a scrape.

## Style

A search for repeated runs of eight lines found 96 pairs, 92 of them alike only in shape, as constructors are. A search for names that
are used once found one dead method, which is gone. A later search of the bytecode for members that nothing uses found a few more.

| Was | Now |
| --- | --- |
| HMAC set-up in two places, and the check for misspelt columns in two | `Hmac`, `UnknownFields` |
| `StreamWriter` cut batches and delivered them. `RefusedException` also read replies. | `Courier`, `Replies` |
| `Connection` held the operator's options, an HTTP client and TLS set-up. `--cluster` was declared three times, and a key made in two places. | `ControlClient`, `Trust`, `ClusterOption`; `token` and `keygen` are in `admin` |
| Three tests each wrote a cluster file and found free ports. | `OneSite` |
| `ArchitectureTest` had its own copy of the manual's layers, and allowed cycles inside a module. | It reads the manual's table, and forbids them between a module's packages. |
| Locking and syncing a directory, in the node and in the client | Kept: each is a call or two of the JDK's, and the client can't depend on the node. |
| Reading events, in the client and in the lab | Kept: the lab checks a node from outside, with none of the client's code. |
