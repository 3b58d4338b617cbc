# `probe.py` changed a decimal of over 16 digits

**Found by** an independent tester of the clients (a model). `123456789012.345678` was saved as `123456789012.345670`, and the probe exited with 0.

**Cause.** Python's JSON library reads and writes such numbers as binary floats.

**Fix.** Lines are read into `Decimal`s, which `add` now takes too, and writes as they are. A number that no decimal column could hold still becomes a float, so that a wild exponent can't cost its batch.

**Test.** `PythonProbeTest.aDecimalKeepsEveryDigit`, which failed before. The script holds.

**Cost.** None.
