# With one catalog member dead, restarting another stopped all changes for good

**Found by** three independent testers (models), of the overlay, the operator's tools and clients' histories. A site was lost, and a minute later a member elsewhere restarted on
its own sound disk. Two of three members were up, yet there was no placer, so the lost site could not even be suspended. `status` said that another member would take over in seconds.

**Cause.** A member that starts can't tell a sound disk from an old one, so it votes only after hearing from every majority that it was in. With three members that means both
others. And the dead member kept its seat: always if it had no heir, and for as long as its region was silent.

**What we did not do.** The obvious fix is to let the member merge from the one peer that is left. That is unsafe. If A is cut off, B and C choose a version, C dies and B returns
on an old disk, then A and B see exactly what they would see with a sound disk, and choose that version again.

**Fix.** The rule stays, and the members change so that it is rarely in the way.

- Small clusters seat five members, or four, unless that makes some site or region indispensable that wasn't with three. Either number lets one restart while one is dead.
- A member that is silent for 10 s loses its seat, in a storm too. With no heir the set shrinks, down to two, since every decision of two is on both disks.
- A seat moves back once a place has returned. Otherwise each cut would herd the members further into one site.
- A member no longer merges again at each change of members, once it has outlasted the version that it merged for. Before, a newcomer that died at once blocked a set of three.

**What is left.** A bare majority in which one member restarts before the dead are unseated, as when three nodes lose power and two return, has no safe way on, by the example above.
The member now warns `catalog-member-waiting` and names whom it awaits, and `catalog recover` takes two names, so that a cluster of three has a way out.

**Two mistakes in the fix.** A tester of it (a model) cut one site of three off from its power for 14 s. Its seats went to the others, one of which then had three of five, and for over a minute the loss of that site
alone stopped the catalog (`seats-herd-after-power-blip`). The minute's wait now applies only while no site is indispensable. And another bug's script showed that a cluster in which every node had a seat refused to
drain or replace any, for want of nodes for five members. Three are now enough. Both have cases in `MembersTest`.

**Test.** `MembersTest`, in which nothing that is lost returns, and every other member restarts on a kept, an old and an empty disk. 19 of its 20 cases failed before.

**Cost.** A cluster of three nodes that has gone down to two members needs both of them until the third has its seat back, some seconds after it returns. `ok-to-stop` says no
meanwhile. A new cluster with five members needs four of them up to form, where it needed three of three.

**Rerun.** Its script, `majority-up-no-placer`, `member-restart-no-placer` and `seats-herd-after-power-blip` pass on real processes. We did not run the first one's `--three-nodes` and `--site-lost`.
