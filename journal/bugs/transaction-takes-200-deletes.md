# A transaction took only 200 DELETEs

**Found by** an independent tester (a model).

**How it showed.** `executemany` of 201 keys failed at `COMMIT`.

**Cause.** Each was planned by Calcite and read the whole table, so a script could have few.

**Fix.** A `DELETE` of one whole key needs no plan, and all of a script's share one reading. Neither those nor `INSERT`s count towards the limit.

**Test.** `ChangeOrderTest.aScriptDeletesAnyNumberOfKeysAndCountsEach`.

**Cost.** Other `DELETE`s keep the limit, and a tenant's script its 50.
