# At full size

This follows [where the time goes](where-the-time-goes.md), whose runs at the peak were 26 to 96% on time, and were all spoiled by a lab that lagged.

## The questions

1. Do 390 one-core machines, taken as they come, keep every query on time at 20 million rows a second, through one fault at a time? If not, which machines set the time, and what are they doing?
2. With 155 sites, how long is the worst window when one site, the placer's site or three sites are lost?
3. Why does the lab lag, and on what does a busy node spend its core?

One machine can't answer the first: the nodes need 70 cores and the load 30 more, and the tail comes from machines that differ. The second's replay and decision did not show with a region of six trios.
The third needs real machines too, since packets and withheld time are half of their cost, but a twelfth of the size will do. So that comes first: 30 nodes with the same load each, and 12 machines for probes and consoles.
