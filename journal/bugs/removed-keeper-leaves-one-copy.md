# A sound keeper could be removed while its raw rows were on one other disk

**Found by** an independent tester (a model). `nodes remove` passed two seconds after `nodes replace`, and one failed disk then lost the trio's raw history.

**Cause.** The inventory asked only that some member has each window. That is right for a restart, after which the disk comes back.

**Fix.** A running node that has lost its seat is let go once two machines of the trio have each of its windows. A dead node is judged as before, since waiting gains nothing.

At first the drain waited for that too. The tester's script then showed `nodes replace` running out of time behind a narrow link, so the drain now only says that the disk is still needed.

**Test.** `InventoryTest.aNodeThatHasLostItsSeat…`, which failed before, and `copies/removed-keeper-leaves-one-copy`.

**Cost.** A replaced member can be removed only once the heir has copied the raw history.
