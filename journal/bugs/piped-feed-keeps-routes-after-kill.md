# A piped feed's routes outlasted a kill

**Found by** an independent tester (a model). The next run never withdrew them.

**Cause.** Only the WebSocket's code withdrew at a start or a signal.

**Fix.** `RouteLog` keeps a mark from when any live input begins until it ends by itself. A run that finds the mark withdraws all routes, whatever its own input.

**Test.** `AgentProcessTest.aPipesRoutesAreWithdrawnIfTheAgentStopsFirst`.

**Cost.** One more file in the spool. See also [a pipe that ends](piped-feed-keeps-routes-at-its-end.md).
