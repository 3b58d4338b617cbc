# A script was left half applied when a console site froze

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** A script replaced a view and a query and created another query, just as a console site froze. The answer was a 503, but the view and the new query were there, and the old query kept its text.

**Cause.** A replacement takes two catalog changes, and is given up if the first is not confirmed. Definitions and new queries were committed in the first, and nothing took them back.

**Fix.** The script is tried on a draft of its own. If it replaces a query and also does something else, the first change only holds the queries. The change that ends
them applies the whole script again, with all its checks. If that is refused, as when another script has changed the views meanwhile, the holds are taken back and the caller gets the refusal.

Only the placer remembers the script. The catalog marks its handovers, so that a new placer calls them off. We chose that over storing the statements: the request dies with the placer anyway,
and stored statements would need a format, and rules for whatever changes under them.

**The same mistake elsewhere.** A script's replacement of a paused query stayed when its others were given up, and could take effect after a 503. Replacements of one change are now given up together,
those of paused queries after 12 s at the latest.

**Tests.** `HandoverTest.aScriptThatAConsoleSiteMissesChangesNothing`, which failed before the fix, and `aScriptIsWholeOrAbsentThoughThePlacerDies`, which guards the mark.

**Cost.** Such a script's new queries start about a second later, and it fails with a 503 if the placer dies just then. The catalog's section of handovers gains a trailing field. A placer of 0.3 would ignore that,
so such a script is refused until every node is upgraded.

**The tester's script** was run once after the fix, on real processes, and passed. Both attempts got a 503, and changed nothing.
