# A lost feed doubled the scores of `anomalies`

**Found by** the developers. It was a lead at 0.5.

**Cause.** An agent that loses its feed withdraws every route, and no query could tell those withdrawals from a peer's.

**Fix.** They have the `as_path` `unknown`, which `anomalies` does not count.

**Test.** The script, which CI runs.

**Cost.** Users replace `anomalies` with its new text.
