# A reader's flood shut the admin out

**Found by** an independent tester (a model), as a lead: floods of `ok-to-stop` or of event streams once delayed windows to 3.9 s on crowded cores.

**How it showed.** In `reader-floods-ok-to-stop.py` no window took over 0.25 s, so we did not reproduce the delay. But the admin's own request got 429. With `--streams`, a flood of replays left every window within 1.6 s, in one run on a very busy machine.

**Cause.** All tokens shared a node's 64 places for requests to the placer, and its 256 for tables.

**Fix.** Changes have 64 further places to the placer, and admins 64 more. Reads of whole tables take at most 64 of the 256.

**Test.** `ReaderFloodTest`.

**Cost.** The 65th waiting read of a whole table gets 429.
