# A mean below 2.2e-308 was one unit off

- **Found by** an independent tester of SQL (a model), against exact fractions.
- **Cause.** `Fraction.toDouble` rounded to 53 bits, and again when it scaled the result to a subnormal.
- **Fix.** A subnormal is rounded once, to whole units of 2^-1074.
- **Test.** `FractionTest.aSubnormalIsRoundedOnce`.
- **Cost.** While a cluster is upgraded, an old and a new replica can differ on such a mean, which stops that query.
