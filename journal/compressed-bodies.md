# Compressed bodies, and rows with no batch around them

## The problem

Log shippers send gzip, and a JSON array or lines. Nodes answered 415 and 400.

## Gzip

A node gives each body room and a turn by its size, before it parses. A compressed body hides that size. The options were weighed by reading.

| Option | Verdict |
| --- | --- |
| Inflate as the bytes arrive | 16 kB could hold the loop for 16 MiB of work. Netty's decoder also doesn't say whether joined files ended whole. |
| Inflate on the loop in slices | The request would be held where the read-through clock can't see it, so a sound probe could be late. |
| **Believe the size in the trailer, and refuse a body that passes it** | Chosen. The queue, the workers and the heap's shares work as for a plain body. It costs the rule of one gzip file in each request. |

I thought that bounding the output was enough. An independent tester (a model) sent 50,000 empty members in 1 MB, and the node ended: the JDK's reader calls itself once for each member.
The node now refuses the second member, and the agent, which reads joined files, loops. The same body stated a size of 0, and so took no turn; its weight is now at least its length.

## Bare rows

The first byte could tell an array from a batch, but not a line that has a field `source` from a batch that lacks `rows`. So `?source=NAME` says that the body is just rows.
They are copied into the usual one-off request, which costs a second pass. In return the same rows count once in whichever form they are repeated, with no new code for a one-off's identity.
