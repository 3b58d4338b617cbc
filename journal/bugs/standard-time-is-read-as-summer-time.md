# `CET` and `EST` were read as summer time in July

**Found by** an independent tester (a model). The times were an hour off.

**Cause.** The JDK turns the abbreviation into a region.

**Fix.** A time that names the region's other season is refused, since some writers mean the region and some the offset.

**Test.** `CsvTest.standardTimeIsNotReadAsSummerTime`, which failed before.

**Cost.** Such files need offsets, or a region's name.
