# Six late batches in an audit's run (no fault of the site)

- **Found by:** An independent tester (a model), in [seed 106](../audit-0.5.md#the-release) of `campaigns/record.py`.
- **How it showed:** All six probes that send once a second had one late batch, at two sites. Each ended in the same millisecond, and spanned 1.5 s.
- **Cause:** The spans show that the probes sent half a second after they were due. A site whose nodes all hear other sources [waits half a `grace`](../../docs/http.md#how-long-a-site-waits) beyond that, or a whole one from the window's end. In virtual time, such a probe is on time after a stall of 200 ms, and late after 300 or 500. We didn't repeat the real run.
- **Fix:** None. Until it sends, it looks like a dead probe, which must cost no more than that wait.
- **Test:** `StalledProbeTest`, whose longer stall is expected to fail.
- **Cost:** None.
