# A finished segment of 0.5 ended an upgraded node

- **Found by:** An independent tester (a model).
- **How it showed:** It stopped at each start with "the data ends too early".
- **Cause:** Work after 0.5 added the catalog's mark to a footer without giving that a new type. No sample of a release has a finished segment.
- **Fix:** The footer with the mark has its own type.
- **Test:** `ReleasedSegmentTest`, on bytes that 0.5 wrote.
- **Cost:** Directories of the unreleased builds in between do not open.
