# A former member believed an old answer, and left raw rows on one machine

**Found by** an independent tester (a model), in [our second fix](moved-seat-leaves-raw-rows-on-one-machine.md). With two streams, the former member deleted the second while the third member was copying the first.

**Cause.** It asked the third member whether that was a keeper. The answer was a note for each stream, which the thread that fetches renewed only at that stream's turn.

**Fix.** The note is gone. The former member asks the members which machines they are on, which can't be stale, and decides for itself. Renewing the note with each catalog would still have said no while the third had yet to hear both keepers.

**Test.** `copies/former-member-trusts-a-stale-no`. `RawRowsTest.aFormerMemberAtAnotherSite…` failed with the note, since a silent third member held the files even beside keepers on two machines.

**Cost.** Two or three small requests for each round of a handover.
