# A `LATEST` keeps every key that it has had (open)

**Found by** our own tests of large tables. `LargeStateTest.deletedKeysLeaveALatestTable` is expected to fail.

**Why no key can be forgotten.** Take two histories that differ only in that one has a withdrawal of the key K, with the time T. Then a row for K comes with a time before T. In that history K must stay hidden, and in the other it must show.
So the table must tell any two sets of hidden keys apart, which takes room for each key. Such a row can come at any time later, wherever the table's time is a column that senders fill, and not the one that windows go by.

Nor can a trio's share drop the hidden row's other columns. The filter is the reader's, and a later query without it is promised the same table.

**What would bound it.** For a table in the order of the stream's own time, a reader could drop a hidden key once rows that old are refused. But that limit is the retention, which can be raised and which replicas learn at different moments. An expiry in the query's text would be sound, and is a new feature. We tried nothing in code.
