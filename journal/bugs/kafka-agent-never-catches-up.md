# After one short stall, a Kafka agent never caught up

**Found by** an independent tester (a model). After a pause of 15 s at 80,000 records a second, it saved 60,000 a second, on 0.15 of a core.

**Cause.** It slept 100 ms for each carrier, and a poll of one partition spans many windows, and so had eight.

**Fix.** It merges the partitions by time, and rests only when it has reached the topic's end. Windows that have waited need no carriers.

**Test.** The script, since no Java test asserts a speed.
