# One bad row cost the Python probe its batch, and four stopped it for good

**Found by** an independent tester of the clients and connectors (a model). A `NaN` made the whole batch invalid, and a value that JSON can't carry ended a sending thread.

**Cause.** Rows were first serialised with their batch, on the sending thread.

**Fix.** `add` serialises each row, and raises for a bad one. The program names such a line, goes on, and exits 1.

**Test.** `PythonProbeTest.aLineThatJsonCannotCarryCostsOnlyItself`.

**Cost.** Each row is serialised twice.

**Rerun.** The tester's script had all 20 good rows saved, from the pipe and from the class.
