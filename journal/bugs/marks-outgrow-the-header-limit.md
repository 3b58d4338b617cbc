# Echoed marks outgrew the header limit

- **Found by:** An independent tester (a model).
- **How it showed:** A sender echoed the marks of 14 trios. One node was paused for 3 s, and from then on every request got 431.
- **Cause:** Each receipt's mark carried up to eight echoes that weren't yet accounted for, of any trio, and repeats too. So one that waited for the paused node filled them all. With no receipt, no shorter mark ever came.
- **Fix:** A mark has at most 480 characters, so fifteen fit. It carries each echo once, its own trio's first. The Java client echoes only the newest 4 KiB.
- **Test:** `MarkEchoesTest.fifteenMarksFitAHeader…`, `MarksTest.theOldestMarksGiveWay…`.
- **Cost:** A mark carries one or two echoes, where it carried eight. The [serials](../serials.md) of the others still count.
