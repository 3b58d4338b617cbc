# One mark for the browser's login

## The problem

An independent tester (a model) signed in at one node's page, killed that node, and signed out in a tab at another node's port. The first tab
went on streaming the customer's alerts. A tab had three ways to learn of a sign-out, and each missed this one:

| Way | What it missed |
| --- | --- |
| A flag in `localStorage`, with its event | Storage belongs to one port, while the login's cookie belongs to the host. |
| A cookie with a random value, whose change made the tab ask its node | That node was down. |
| The node's 401 | The tab streams from the other nodes with a read token that it holds itself. |

## The rule

The readable cookie now names the user. A tab shows data only while it names the tab's own user, and looks at every drawing, at least twice a second.
Signing out changes the mark before it asks any node. The flag and its event are gone.

Our first version had the tab sign in again by itself whenever the mark changed. `PageEvidenceTest`, whose gateways never end a session, showed that a
completed sign-out was then undone. A tab now does that only while there is a mark.

Ending the read token at the nodes would also reach other host names. It needs a change of the catalog for each sign-out, and so a majority, just when a node is down. We didn't build it.

A wrong token used to sign the browser out, so that the sign-in form wouldn't hide a login that was still there. That cost every tab its draft. The form now
names the login that remains, and offers to end it.

## Two neighbours

**A rule on a prefix wider than a /16 saw only that prefix's own route.** Routes are looked up by /16. Refusing such rules was the smallest fix, but a /29 is
an ordinary IPv6 holding, and would have taken eight rules. A second grouping of the same table now lists the blocks of each /8 or /19, and only wide rules read it.
Its cost has not been measured.

**A new query made the page's whole stream get 503**, until the node had learnt that query's newest window. Ending that query alone would have looked final to
other clients. It now joins the stream when it can.
