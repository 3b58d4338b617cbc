# `missing_sources` never counts a stream that is read only through `LAGGED` or `LATEST` (the manual was unclear)

**Found by** an independent tester of clients' histories (a model). A source dropped out for 2.5 s. A plain query said so in that window, and a `LAGGED` and a `LATEST` query never did, although their later rows lacked the late ones.

**Cause.** Such a query's window W reads nothing of that stream's second W, and doesn't wait for it.

**Why the product is unchanged.** The interface defines the field as the sources given up on *in that window*. The tester proposed to count them in W + 1, the first that reads the rows.
There nobody was given up on, which the outside checker's R8 would rightly refuse, and for a stream that is read both ways a source would count twice. Counting them in W means waiting for that input, which the manual promises not to do.
A `HOP` is alike: only one of the windows that lack the rows says so.

**What changed.** The manual now says which streams count, and how to watch the others. The tester's script now holds the three queries to that.
