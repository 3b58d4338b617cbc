# The PostgreSQL port refused two spellings that 0.5 took

**Found by** an independent tester (a model), as a lead: `SET statement_timeout = '1.5s'`, and the time `2027-01-02t09:00:00z`.

**Cause.** The stricter reading of settings and values knew only whole durations and capital letters.

**Fix.** Both are read as PostgreSQL reads them. `extra_float_digits = 0` stays refused, since Braid would not obey it.

The same tester noted that a `DELETE` cuts a time to milliseconds before it compares. That stays, because `INSERT` cuts it too. A client that stamps its rows with a time, and then deletes those before that time, would otherwise delete them all.

**Test.** `PostgresClientsTest`.

**Cost.** None.
