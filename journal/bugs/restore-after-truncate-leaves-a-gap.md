# After a `TRUNCATE`, a typed sink skipped the windows that a restore lacked

**Found by** an independent tester (a model). It was a regression of [the fix for emptied tables](emptied-typed-table-stops-the-sink.md).

**Cause.** Giving up the deleted rows acted as a `--from` for the rest of the run. And a `COPY` of over 30 s put its rows behind newer ones.

**Fix.** They are given up only while the table stays empty. The sink also waits while another session writes to an empty table.

**Test.** The script of this name, also with `--slow`, and `DeliveryTest.butNotRowsThatWereAllDeleted`.

**Cost.** Two more statements for each connection.
