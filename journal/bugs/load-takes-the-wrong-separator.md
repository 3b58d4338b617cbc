# `table load` took whole lines for keys

**Found by** an independent tester (a model). A file with the header `customer;` gave the key `alice;`.

**Cause.** The comma was tried first, and a name loses its punctuation.

**Fix.** A header is one cell only if no separator splits it. A full header after such a line is refused.

**Test.** `CsvTest.aFileLoadsExactly`, which failed before.

**Cost.** A lone column whose name has a separator must be quoted.
