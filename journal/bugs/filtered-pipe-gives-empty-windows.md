# A pipe that was empty for a moment ended the backlog

**Found by** an independent tester (a model). After a pause behind a slow filter, the held windows beyond the pipe's 64 KiB came empty, with no source missing.

**Cause.** The agent read faster than the filter wrote, and took the empty pipe for the backlog's end.

**Fix.** An empty pipe counts only [a second after the rows last gained on the clock](../covering-read-time.md). So a backlog that ends early holds windows for a second more.

**Test.** `PipeBacklogTest`.
