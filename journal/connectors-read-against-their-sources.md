# The connectors, read against their sources

An independent tester (a model) compared what the agent, the sinks and the alert sender assume at fbbded99 with the other programs' own documents and source.
The runs used fping 5.1, Kafka 4.4.0 with one broker, PostgreSQL 15, pgJDBC 42.7.15 and Alertmanager 0.25. The source of fping and Alertmanager was read at other commits than those.

"Read" means that the source agrees, and "run" that real processes did. Each false assumption names its script in [checks/regressions](../checks/regressions/README.md).

## fping

| The agent assumes | Source | Verdict |
| --- | --- | --- |
| From version 5, every lost ping has a line. | `send_ping` in fping.c | **False** if sending fails: `connectors/unsent-pings-are-lost-at-the-wrong-time` |
| A duplicate reply is marked or dropped. | `wait_for_reply` | **False** with `-l`: `connectors/duplicate-replies-count-as-pings` |
| A reply after the timeout gets no second line. | `wait_for_reply`; fping(8), `-t` | Read |
| A ping that gets an ICMP error also times out. | `decode_icmp_ipv4` | Read |
| `-C` prints `-` for a loss. | fping(8) | Read and run |
| `-q`, `-Q`, `-s`, `-o`, `-D`, `-e`, `-a`, `-u`, `-x`, `-t` and `-b` change no count. | fping(8) | Run: 13 commands, with a live, a dead and an IPv6 target |

## Kafka

| Assumption | Source | Verdict |
| --- | --- | --- |
| Sink: after `initTransactions`, the topic has no open transaction. | `KafkaProducer`; KIP-664 | **False** once a marker is lost: `connectors/kafka-sink-hangs-after-a-lost-marker` |
| Sink: `ProducerFencedException` means a rival. | `TransactionManager`; a summary of KIP-588 | **False** with Kafka 3's protocol: `connectors/kafka-sink-takes-a-timeout-for-a-rival`. It held in a run with 4.4's. |
| Sink: `initTransactions` settles what the coordinator has open. | `KafkaProducer` | Read and run |
| Sink: a marker takes an offset, and a lower offset than expected shows a lost tail. | `KafkaConsumer` | Read and run |
| Agent: the consumer tells of a lost tail, even if new records have filled it. | `LogTruncationException` | Read, and run with a kill of both |
| Agent: offsets can be altered only for a group with no members. | `Admin.alterConsumerGroupOffsets` | Read. The call isn't atomic across partitions. |
| Agent: an offset's metadata is never null. | `OffsetAndMetadata` | Read |
| Agent: a missing topic is an error to try again. | `UnknownTopicOrPartitionException` | Read |
| Agent: every topic has an id of its own. | `Cluster.topicId` | Not run. The client gives zero if the broker names none. |

## PostgreSQL

| The sink assumes | Source | Verdict |
| --- | --- | --- |
| A table has no key while it is restored. | pg_restore, `--section` and `--data-only` | True for a whole restore, and **false** with `--data-only`: `connectors/sink-spoils-a-data-only-restore` |
| The driver reads `.pgpass` as libpq does. | libpq, multiple hosts; pgJDBC's `Driver` | **False** for several hosts: `connectors/sink-ignores-pgpass-with-two-hosts` |
| An interval from 1970 reaches every timestamp. | Date/Time Types | **False** for the last 30 years: `connectors/far-time-stops-a-typed-sink` |
| An `INSERT` in `WITH` runs once, even if nothing reads it. | WITH Queries | Read and run |
| `lock_timeout` counts for each lock apart. | Client Connection Defaults | Read |
| A waiting server doesn't notice that its client has left. | `client_connection_check_interval` | Read |
| `text` and `jsonb` can't hold U+0000. | JSON Types | Read |
| Names are cut to 63 bytes. | Lexical Structure | Read |
| Any shorter name can be a column's. | System Columns | Not run. The names of system columns, such as `xmin`, can't. |
| State 08004 means that waiting can't help. | pgJDBC's uses of `CONNECTION_REJECTED` | Read: they are of logins and encryption. |

## Alertmanager

| The sender assumes | Source | Verdict |
| --- | --- | --- |
| An alert that was taken fires until its `endsAt`. | docs/alerts_api.md, Expectations from clients | **False** after a restart: `customers/restarted-alertmanager-loses-an-alert` |
| Labels are the identity, and nodes' copies merge. | docs/alerts_api.md; `Put` in provider/mem | Read, and run with three nodes |
| The later `endsAt` wins, but one in the past resolves the alert. | `Alert.Merge` | Read |
| An alert resolves by itself at its `endsAt`. | docs/alerts_api.md | Read and run |
| A 2xx means that every alert was stored. | `Put` in provider/mem | Not run. Newer versions can limit the alerts of one name, and `Put` gives no error for those that it drops. |
