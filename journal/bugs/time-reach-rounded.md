# A rounded time reached past its window

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `ts >= FLOOR(THIS_SECOND() TO MINUTE) - INTERVAL '5' MINUTE` over a window of 10 s was accepted, and counted 10 of 120 rows.
- **Cause.** The check was skipped whenever the reach was a range and one side had a window.
- **Fix.** A window must hold the far end of the range. Checking only the near end would have missed `FLOOR(… TO HOUR)`, whose near end is zero. A join that compares the times of two results of one second with `<>`, `<=` or `>=` is refused too.
- **Test.** Cases of `TimeBoundsTest`, refused and accepted.
- **Cost.** Such queries are refused until their window is long enough.
- **Result.** The tester's script passes.
