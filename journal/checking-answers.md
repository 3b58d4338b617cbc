# Checking one-off answers against receipts

`checks/campaigns/answers.py` asks while probes send, faults last and an operator works, so most answers have more than one right value.

| Option | Verdict |
| --- | --- |
| Stop the load, and compare exactly | It would miss what goes wrong only during a change. It is kept for the monthly report's ratios, which can't be bounded. |
| Take from the answer which windows left a site out | Then a wrong mark would excuse a wrong answer. A site is excused only if the answer names it and the operator had suspended it. |
| **Grade each row: no, may or must** | Chosen. Every sum must lie between that of the rows that it must have and that of those that it may. The two are equal except at a span's edges, and for rows with no receipt yet. |

Refusing everything would pass that. So after each step every console node must answer every kind of question, and then none may refuse until the next step.

At a19d894f it fails in its first step, on an added column. On 0.6 it found [that a wrong clock moved `now()`](bugs/wrong-clock-moves-now.md). `DrawnFaultsTest` is its short relative in CI.

At d4c1b238, seed 31 gave 6,489 answers that equalled the receipts, and 238 refusals, through 56 faults and changes. 1,240 of them were the monthly report. At baed441b, seed 32 gave 6,781 right answers and 215 refusals.
