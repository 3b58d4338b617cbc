# A disk that is lost while a new member copies the history

## The problem

A member on a new disk counted as *unfilled* until it had copied its trio's whole log, which can take hours. A second disk that was lost meanwhile left two unfilled members. Neither could vouch for the other, so the trio showed
`ingest-history-in-doubt`, refused older exports and moved no more seats. After a planned move of a seat that took only one lost disk. About one simulator seed in 400 with a move drew it.

## Options

| Option | Why, or why not |
| --- | --- |
| The heir copies first, as a fourth member with no vote | Our first plan. It needs a new kind of member in the catalog, the reports and the store. And it doesn't close the gap: the leaver acknowledges batches until the last moment, so the heir still has to compare after it is seated. |
| Give the seat back later too | The heir has acknowledged batches by then, so the leaver's disk is an old one, and there are two again. |
| Fence the leaver off first | The trio would run on two members for longer, and could be stopped by a death. |
| **The two that stay copy from each other** | Chosen |

The doubt was never about what the new disk lacks. It is about batches that only the old disk and *one* peer held. Those are safe as soon as the other peer has them, and the peers differ by a few batches. So a member on a new disk
asks each peer to compare with the other, and counts as filled when both have. That also covers a disk that is replaced under the same name, which a fourth member would not.

An heir waits for that before it takes part. If a disk is lost first, the heir has acknowledged nothing, and the placer gives the seat back. `nodes replace` now gets that too, while the old node runs.
Any other member doesn't wait: it has nobody to give way to, and going on in doubt is better than stopping.

## What the tests found

My first version copied from any peer that said it was filled. An old disk says so until its member has merged, and `LostDisksTest.anOldSecondDiskLeavesTheDoubt` failed.

`HeirTest` loses a disk at 49 moments of a seat's move. Each ends with no doubt and every batch exported.

On real processes, `one-disk.py heir` replaces a member of a trio with 270 MB of log, and empties another's disk as soon as the heir has merged. Before, the trio stayed in doubt. Now it is whole again in 13 s.

## Limits

- Two disks that are lost within one comparison of each other still leave doubt. So they do while the third member is away, and rightly: a batch may be gone.
- The exhaustive models cover votes and fences, but not when a disk counts as filled.
