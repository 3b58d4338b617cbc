# A cut-off node called an added column a mistake

**Found by** `checks/campaigns/answers.py`, with seed 3.

**How it showed.** A column was added while a node was cut off. A question about it got a final 400 there, where another node would have answered.

**Cause.** The node judged the question by a catalog that it had failed to confirm.

**Fix.** Such a node answers 503, and gives the error after its doubt.

**Test.** `CoverageTest.aNodeThatMayNotKnowEverySiteAnswersOnlyAboutThoseThatAreNamed`.

**Cost.** A misspelt column gets 503 there too.
