# A take-over dropped new records when the lost agent's last ones were gone

**Found by** an independent tester (a model), in our new [take-over](../kafka-take-over.md). Of 300 new records, 245 to 283 were saved, and the log named none of the others. A compacted topic showed the same.

**Cause.** Equal rows stand for each other only if every record that the lost agent saved is read again. Kafka had deleted some, so their saved rows struck off new ones.

**Fix.** A take-over is refused, before it changes anything, if a partition begins beyond the group's offset or the topic is compacted. If records go while it runs, it ends and the offsets stay where they were. The refusal names the step that loses nothing.

| Option, compared on paper | Verdict |
| --- | --- |
| Forget the saved rows at the gap | Another partition's new records may have been struck off already. |
| Pass over nothing and complain | It counts rows twice without being asked. The named step does the same on request. |
| Refuse a compacted topic only at a gap | Transactions leave gaps too, and the gap may show after the last row was struck off. |

**Test.** The script of this name: plain, `--compacted` and `--midway`. Each failed before. The refusal for a missing ACL has no test.

**Cost.** A compacted topic has no exact take-over, as in 0.5. With ACLs, a take-over needs `DescribeConfigs`.
It can't see that Kafka lost committed records beyond the offsets in an unclean election, or that a topic was compacted for a while and is no longer.
