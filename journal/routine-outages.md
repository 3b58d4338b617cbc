# Sites that come and go

## The problem

Among 250 sites one is out about half of the time. In 0.6 each suspension or resume [made a new version](suspension.md) of every query. With 50 queries that replaced all 266 replicas,
had every trio compute its look-back again under new names, and took 8 to 16 s. After 24 cycles the catalog was full.

## Options

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Stages carry their state across, and a site counts from one window to another | Nothing replays, and tables would hold what consoles saw. But the cut lies in the past, and one slice may have had window W from the site while another never can. That slice must go back, which is a replay, and a replay needs the lost site's frames. So does a replica that fails within the look-back. It also changes what a window means, for exports and every oracle. |
| Store one timeline, and expand it into versions on each node | The catalog is small, but every stage still replays, and console nodes keep a store for each version. |
| Name partitions by their inputs, and place each new name | The placer does as much work as before for the region, and new nodes start cold. |
| **Name them by their inputs, and run each name where its partition already is** | Chosen. |

A *variant* is a digest of the left-out sites whose rows would reach a partition. Its frames depend on its name and the window alone, so a replica with old news can waste work but can't disagree.
Only a console node needs the timeline to be right: it picks the variant for each window, and stores the left-out sites with it.

The proof is unchanged. It is given a version's epochs as if they were versions, and looks up progress by variant.

### The fence

A version's end starved the nodes that missed it, since every stage stopped there. Now most stages go on, and a variant can come back, so its replicas can give the windows of the gap.

| Option | Verdict |
| --- | --- |
| An epoch on each frame, outside its digest | A trio makes its frame before anybody knows the cut, so the overlay would have to stamp it. |
| A replica gives only the windows that its variant's epochs need | The look-back of a returning site reaches into the gap. And trios would starve nobody, which the proof of a planned change rests on. |
| Nothing at all for a subscriber with an older catalog | Each return would stall streams until everyone had heard. |
| **The subscriber's token names the newest change that it knows, and it gets the windows before the next** | Chosen. Shared jobs had such a token already. It costs a new subscription for each stream at each change. |

`TimelineModelTest` explores every sequence of four changes or folds to two sites, and checks that no older timeline gets a window that it has wrong. It was written after the code, and found nothing.
The hold and the proof have no exhaustive model.

### A second loss

A silent node is in doubt for a minute. So after a console site was left out, the loss of any other site would have waited for an operator. But a site that was out of reach before an epoch was decided can't have shown its token.
Each change now records who was out of reach, and those nodes are not in doubt while they stay silent. This rested on what the minute's rule assumes too: a node that neither the placer nor its trios hear gets no frames. That is [false for a moment](after-a-loss.md#two-faults-on-the-way) at a return.

## Where the time goes

In the simulator, with Lanternet's queries at 15 sites and `leave_out_after = '2 s'`. The time is from the loss until no console lags. Work costs nothing there.

| Step | Losses | Seconds |
| --- | --- | --- |
| Epochs. Heads report each second, and the placer polls a quiet site. Otherwise it would miss that after 5 to 7 s. | 4 | 3.9 to 6.5 |
| Also: silence counts from the last word, not from the end of the first unsealed window. Other changes of the catalog wait a second. A new variant starts without asking its twins. | 6 | 3.1 to 4.3 |

The three changes in the second row were not measured apart. The floor is the 2 s, two rounds of the catalog at 0.3 to 0.4 s each, one of reports, and the replay's trip: about 3.3 s with these distances.
Starting the new variants at the hold would save one round.

If the lost site has the placer, its election comes first.

## What stays flat

A simulated cluster of 10 sites and four queries, with no probes, had a site suspended and resumed 1,000 times in 10,000 s. It kept its four versions, and no window was late.
Each outage added one entry, and a node's catalog files grew from 115 kB after 100 outages to 202 kB after 1,000. Entries go with the retention time, and past 10,000 the oldest are merged.
The whole simulation took 48 to 68 ms of CPU for each second, with the higher figures late in the run, when the machine was far busier. The placer's own time was not measured.

A run of 250 sites and 50 queries had not got through its first outage after 14 minutes on an overloaded machine, and was stopped. [A later one](after-a-loss.md#a-thousand-outages) had two queries.

160 drawn storms at 10 sites had overlapping cuts, one-way cuts, power losses, suspensions, deaths of the placer and replacements. Every window equalled the reference over the sites that it named. So did ten more at five to eight sites, where whole regions go.

## On real processes

`scenarios/come-and-go.yaml` has 60 sites and 50 queries, with limits of 5 s for one loss and 8 s for three. Its [one result](figures-0.7.md#sites-that-come-and-go) missed them all, with right answers, and [later ones](after-a-loss.md) met most. Before that, its 180 nodes were not ready within the lab's 180 s on a quiet machine, at 8a7f06b0, and nor were those of another scenario of 60 sites.
Of two more starts at 9e36b947, one formed after about 160 s, as 7e0386d6 did after about 150. In the other, no node of one site had answered after 100 s, which I have not traced.

## Wrong guesses

- **A report's age is not silence.** At first several sound sites were left out as the cluster formed: their last reports were 2 s old. A site that reports is now judged as of its report.
- **A cluster forms before its sites run.** On 15 real nodes and an overloaded machine, four of five sites were left out from the first window on. In a cluster's first minute, a site that has yet to seal a window is now waited for. The first rule was "has yet to be on time", and `HandoverTest` then waited for a site that had run and was lost.
- **I meant to keep a new version for a region that loses its last site,** since its stage has nothing to read. The script that fills the catalog suspends just such a site. Its replicas now leave with the last epoch that needs them.
  A region's stage can exist only because of a site whose rows never reach it, so that counts for the variant's name too.
- **Pledges first bound a node for a whole version.** `PledgeTest` showed that a suspended site's lone node then passed on nothing until the old epoch folded. They now go by variant.

## What was not done

Tables with [baselines](results-as-input.md#why-baselines-stay) still take a new version, with their forks and rewinds, so the source grew. They were [simplified later](sums-in-outages.md). A new version is also taken by a forced suspension, whose overrun windows must be replaced,
a query with a lost share, and one with under three sites, where it matters which replicas may read each other.

A new site still stays shut beside a retired console site that is a query's only one. [No safe rule](suspension.md#a-new-site-beside-a-silent-one) was found, and epochs don't change that.
