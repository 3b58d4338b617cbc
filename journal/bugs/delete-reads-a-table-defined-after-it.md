# A DELETE read a fixed table as a later statement defined it

**Found by** an independent tester (a model).

**How it showed.** A script that replaced a list between two `DELETE`s deleted the wrong rows.

**Cause.** Changes were planned after the placer had applied all the script's definitions.

**Fix.** They are planned first, in order, on a catalog that is level with the table trio's.

**Test.** `ChangeOrderTest.aDeleteReadsAFixedTableAsItStandsAtItsOwnPlaceInTheScript`.

**Cost.** A round trip for a script that declares or reads definitions beside its changes.
