# Running the manual

A model that wrote none of the product followed the README and `docs/` as a new user would. The machine had 32 cores and was shared,
with a load average between 15 and 210, so the times are upper bounds.

## The README's two commands

A fresh clone with an empty Maven cache and no `../shared`, kept to 2 cores. Chromium, nginx, Prometheus and Alertmanager were installed.

| Commit | `demo --seconds 30`, with the build | `test` |
| --- | --- | --- |
| 79992af | First result after 79 s. The promises held. | 17.6 minutes. 883 tests, none failed, and 18 skipped for want of the recordings. |
| 45dd6a6 | First result after 282 s, with the machine at its busiest. The promises held. | 20.2 minutes. 990 tests, none failed, and 18 skipped. |
| b8c8f47 for `demo`, bb6e068 for `test`, by an author | First result after 89 s. The promises held. | 18.3 minutes. 1,011 tests, none failed, and 18 skipped. |

## The examples

These ran on 79992af, with 3 to 15 real nodes on loopback. Getting started, the Java function on a cluster and the fixes to `--ca` and
path prefixes ran on a later commit.

| What | Result |
| --- | --- |
| `init`, `curl`, export, `braid run` against an export, every `GET` of the control API, the Java client | As written |
| Every script in `examples/` and `sql.md` | Ran in `braid run`. All but `regional-anomalies.sql`, which names other regions, also ran on a cluster. |
| The agent with fping, RIPE Atlas and bgpdump | As written |
| RIS Live, against a local mock that replayed a recording and then hung up | All 12 rows saved, and the agent reconnected |
| TLS with a private authority; renewing a certificate; changing the secret; revoking | Worked with no node restarted |
| nginx under a path prefix; Alertmanager; Prometheus with the rules | Worked, but for the agent behind the prefix |
| Restarting, adding, draining, replacing and removing nodes; suspending, resuming and releasing a site | As written |
| Backup and restore; `catalog recover` with two of three members killed, which then came back on empty disks | As written |
| `lab plan`, `serve`, `load`, `watch` and `check` on five loopback addresses; the demo's fault endpoint | The promises held |
| `lab cost` and `simulate`, at small sizes | As written |
| `lab run scenarios/crash.yaml`, seed 779321466 | **Failed.** Answers were exact, but one window of 70 took 2.6 s: a probe that uses one node at a time waited 3 s for a frozen one. The [guarantees](../docs/guarantees.md#time) allow that, so the freeze is now in `pause.yaml`, with probes that try a second node. |
| 238 resaved forms of CSV, JSON lines, RIS Live, fping, cluster and SQL files | No ordinary form was misread. RIS Live messages with an altered `type` are skipped in silence, and AS numbers written as `6939.0` give a null origin. The service sends neither. |

## What was wrong

| Found | Outcome |
| --- | --- |
| The agent had no way to trust a private authority, short of a Java trust store | It has `--ca` |
| The agent and the Java client dropped a proxy's path prefix, and retried for ever | Fixed |
| A token that stopped working ended the agent with a stack trace | One line. The manual says to restart agents when the secret changes. |
| That agent was its site's only source, so every query then waited for it, as it would for 5 minutes | By design, but the README's limits didn't say so |
| The installation steps started the service before its files existed, and left the secret unreadable to its user | Steps rewritten |
| Nothing led from `init` to a first result, and terms such as trio, seal and placer were used unexplained | [Getting started](../docs/getting-started.md) and a [glossary](../docs/glossary.md) |

## Not seen to work

- **The dashboard in Grafana**, which could not be installed. Each of the 21 queries in its 12 panels returned data from a real
  Prometheus that scraped nine nodes. Its layout and variables are unchecked.
- **The unit under systemd**, which was not running. It passes `systemd-analyze verify`. Its command line ran from an unpacked release as the user
  `braid`, with no capabilities, loaded the ahead-of-time cache and exited with 143 on SIGTERM. Its sandbox settings and `sysctl.conf` were not applied.
- The real RIS Live service, and the simulator's two large examples at their full size.

## Release 0.3

A model that wrote none of this release read each page against the code: its constants, routes, warning codes, test names and links, and the metrics of a running node.
Getting started ran on e7dde1c with other ports, and with a loop that printed fping's lines in place of fping. The web page was only fetched. No other page's commands were run again here.

| Found | Outcome |
| --- | --- |
| `openapi.yaml` lacked `PUT slices` and `dry_run` | Added |
| The page's last step stopped the nodes with the agent, which then retried its last batch for a while and left it in the spool | It stops the agent first. |
| Eight codes of `braid status` were on no page | They are in the runbook. |
| The guarantees had no promise on priorities, sharing or one-offs, and the simulator's page said that it never reaches the retention time | Both are current. |

For [sizing](../docs/sizing.md#disks), three nodes took 600 batches of 25 rows and 60 of 1,000, each from a source of its own, with random addresses and round trips of 1 to 300 ms.
The figures are the growth of one member's log, less the zeros at its end, in bytes a row. It was one run, and the segment had no index yet.

| Addresses | Batches of 25 | Of 1,000 |
| --- | --- | --- |
| IPv4 | 14.9 | 9.3 |
| A quarter IPv6 | 17.7 | 12.3 |

## Files as people save them, in 0.5

We rewrote a cluster file, a secret, a script, and rows in JSON and CSV in 156 ways, each one step from the clean file. None was misread in silence. Two kinds had a poor refusal.
A `NaN` or a comment in a JSON file got the parser's advice about a Java option, which had been mended only for requests; one class now words all such errors.
A no-break space in the cluster file got "expected a mapping", and now reads as a space.

## A shorter manual

The manual had grown to 48,000 words, and operators had to read the pages on internals for priorities, stops and warnings. Those moved to their own pages. The internals kept each mechanism and its reason, and
gained a worked example. Their tuned constants and rare branches went to the entries here that chose them, under headings such as "The rules, as built". The glossary kept only the terms that a user meets.

## Release 0.7

**The aim was a quarter fewer words than 0.6's 45,600. `docs/` has about 54,000.** The features of 0.7 added about 9,000. We read every page for facts that stand twice, and found few: the pages are long because they list limits.
Reaching 34,000 would have meant dropping limits that still hold, or denser sentences, so we did neither. Operations and the runbook became numbered procedures at the same length, and the longest paragraphs became lists and tables.

[`released-manual.py`](../checks/campaigns/released-manual.py) checks that 0.6's manual still works. At f3cc15f8, all of its 415 options and 56 calls existed, or were named in the changelog's steps.
61 commands, scripts and questions from its pages succeeded on a cluster of each release, and the answers kept their 251 fields and the 27 documented metrics.
Its one complaint was its own mistake: it had asked 0.6 for a page that is new, and missed the error's field in 0.7. It compares exit statuses and names, and not values.

Before 0.7 was released, an independent tester (a model) read only the manual and followed it on real processes, all on one machine. It went through
getting started, a full-stop upgrade from 0.6, and `braid upgrade` to a copy with a raised version, with the dry run, a canary and the way back. It then
replaced a dead node, went on without a frozen site, gave up a trio's data, retired a site, and restored a backup. Every procedure reached its end, and
results from 0.6 could still be read after the upgrades. Three outputs misled it, and the manual now explains them: the dry run's last count was
"0 of 3 nodes" though it passed, `status` listed a lost trio after its symptoms, and `status` still exited with 1 once a site was retired. The manual also
lacked the command that restarts the killed node in getting started, and the warning that the upgrade from 0.6 has no way back. It did not try systemd,
the console in a browser, an upgrade under load, or a switch between releases with different numbers.
