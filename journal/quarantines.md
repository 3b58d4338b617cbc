# Proving that consoles agree from the catalog

## The problem

To leave a site out, the placer cuts a query at the first window that is held up. It must be sure that no console has that window. The [proof](suspension.md#the-proof-as-built) allows one site to be in doubt.
Since some site is nearly always out, it passed over nodes that had been silent for 66 s, or since before the window's epoch.

That took silence for isolation. A site that the placer can't hear may hear the next site that is lost, learn the catalog from it, and finish a window with it.
An independent tester (a model) [showed that](bugs/known-n12-consoles-differ-without-force.md) with two partitions in a row. In the simulator, each of the six drawn runs of shifting cuts that ran to its checks gave consoles different rows, and so did a console site with no streams that had been silent for 90 s.

## Options

| Option | Verdict |
| --- | --- |
| Count every silent node as in doubt | Right, and the least code. But with one console site out, any second loss waits for an operator. On paper. |
| A site that an epoch lists as silent shows the token from before that epoch | It mends the script. It leaves the rule of 66 s, which is all that covers a site with no streams, one that a new version left out, a single node, and every query that the first loss didn't touch. On paper. |
| One token for the whole cluster, which names the newest list of silent nodes | No round of reports is needed. But every stream of the cluster is made again at each node's death, just when it is busiest. On paper. |
| **The catalog lists silent nodes, senders refuse them by name, and the list counts once all others have reported that they know it** | Chosen. Only the listed nodes' streams change. |

A quarantine that comes with an epoch counts at once, since a node gets that epoch's frames only if it knows the catalog that began it. So three sites can still go one after another.

## What the model found

`CutModelTest` has four sites, three versions of the catalog and one window. Any site may hear any other at any step. Dropping any one of its five rules gives a wrong proof, and the first of them is 0.7.

My first design let nodes in quarantine serve each other, so that a region's feed lives through a one-way cut or a flapping cable. It went wrong three times:

1. A site that has the window, and goes into quarantine later, could give it to one that went earlier. So only nodes of one quarantine serve each other. Found by reading.
2. A node whose quarantine is lifted gets frames before it hears of that, and gives them to its former fellows. I had it take frames only from its fellows while it believes itself in quarantine. Found by reading.
3. The model broke that in 17 steps. Of three fellows the first is lifted and knows it, and the second is lifted and doesn't. The second takes the window from the first, as from a fellow, and gives it to the third.
   Now the subscriber's token says which quarantine it believes itself in, and only a sender that believes the same serves it. That replaced the second rule.

With the placer's memory of reports in the state, the model took 68 s on a busy machine. A report can only lag behind what a site knows, so that part was dropped.

The model doesn't have trios' logs, tokens of epochs or readers. `ShiftingCutsTest` draws shifting cuts over the shipped code for those.

## Wrong guesses

- **Frames are not the only way to a window.** `RoutineOutageTest` had a site in quarantine whose consoles were up to date: they had copied windows from other console nodes. That is harmless to a cut in the past, since those nodes report. But a node that has missed a reader's end could run the reader on them. So copies are refused too.
- **I kept the 66 s for a query whose trios are all in quarantine.** A minute after the cut, a reader of a site's own results was then taken to be starved there. The quarantine now counts only if some trio is mostly free, and its other members have had no session with it for that long.
- **Leaving a sender out made it look absent.** A subscription says `gone` when all its senders do, and the silent one had kept it from that. So `gone` is held back while a quarantine hides a sender.
- **I lifted each node as it reported.** That [split a region](bugs/flapping-cable-stops-a-regions-own-feed.md) whose cable failed again at that moment.

## What it costs

- After an absence of 30 s, or once its site was left out, a node gets frames only after its report and one change of the catalog. That is 3 s more if some that fell silent with it stay away. Its trio's frames flow to the others at once, but its placed replicas wait too.
- A node that returns while the catalog has no majority stays stale until there is one. Results elsewhere flow as before.
- Three versions of the catalog for each long absence: imposed, known, lifted. The first shares its version with an epoch, if there is one.
- The catalog has a new section, an epoch no longer lists silent sites, and a token has one more number.

It gains something too. A dead node stops being in doubt after about 32 s, not 66, and a new placer need not wait again. A query that reads only results can be replaced beside a lost console site.

## What is left

- A node that restarts on an old disk has forgotten the quarantines until it has caught up with the catalog. It would have to do that at the site in doubt, in touch with a node in quarantine and with no mate that knows better.
- A node that went into quarantine earlier, and returns while its region is cut off, gets none of the region's feeds until the cut heals.
- A query that reads only suspended sites can be dropped and its name used again, while cut-off consoles there still get the old one. Keeping it would hold every site's input for good.
- The proof counts on a new epoch fetching its frames again, so a node in quarantine has no [kept frames](kept-inputs.md#why-it-is-safe).
