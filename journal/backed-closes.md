# Closes that outlive their batches

## The problem

A member that has not heard of a new source judges a window without it, and closes on the word of a peer that has the source's batch. If that peer loses its disk and the taker its power, both inherit the one close that is left, and the resend is late.
0.6 [judged such a window again](window-closing.md#a-close-that-outlives-its-batch) only if the close's fingerprint differed from the merged batches. Here it doesn't, and beside overlapping or very long batches only their number was compared.

The fingerprint answered the wrong question. A closed window may be judged again unless it was sealed without a vote, and that takes the closes of all three.

## Options

| Option | Outcome |
| --- | --- |
| Sync before judging | [6 to 17 ms](ingest-agreement.md#what-the-seal-is-made-of) on every window |
| A member's word that it has judged counts only at a peer that holds its batches | On paper. It puts a comparison on every window's path, and leaves the overlapping and long batches. |
| Inherit no close that only one peer has | On paper. A receipt could then call a batch on time, while a vote without it lies on a disk that is away and comes back. |
| **Count who backs the close** | Built. It costs the usual window nothing, and compares no batches. |

A member *backs* a close that it made itself, if its disk still has as many batches as then. A starting member keeps a close that it backs, or that both peers do, and then backs it too. It judges the other windows again.
After a seal without a vote all three back it, so one lost disk leaves two. And of any two that back it, one knew the source, and has its batch.

## What the model needs

`CloseModel` has two members that know a source and one that doesn't, two restarts, and two disks lost in turn. It was written before the code, and needs each of seven rules. Three were not in my first sketch.

| Rule | Without it |
| --- | --- |
| A close counts towards a seal without a vote only if no merging peer was told that the window is open | B greets the restarted A and then closes. C still has A's old word, and seals. A has heard of one backer, and judges again. |
| A window that is judged again takes in its late copies | The resend came while the others were merging. It covers the window, and is in nobody's set. |
| A member disowns a close if its disk has lost one of its batches | A damaged record makes two backers with no batch. |

Its first run also failed on a disk that had lost a close and kept the late copy that followed it. That was the model's mistake, since an old log is a prefix.

Two more holes were found by reading, and the model is too small for them.

- A vote on one window closed all earlier ones, even if they still waited for a source. A member now follows votes in order. No test shows the old fault.
- A receipt in a window that is judged again waits for the seal. After 100 ms its source was excused from the rest of that window, in case it has one batch in flight. But one that had two under way may send the second later. It now has `failover_grace` for that.

Four tests of `ClosingAcrossRestartsTest` had late rows before, and have none.
