# `braid sql` silently matches nothing for a text with an accent

**Found by** an independent tester (a model).

With no locale, `WHERE city = 'Zürich'` counted 0, and `braid export --only` wrote no rows. So did a statement in Windows-1252 on the standard input.

**Cause.** The JVM and a lenient decoder put U+FFFD for what they couldn't read. Two commands refused that, and the others passed it on. A backup was read in the same way.

**Fix.** `Main` refuses such an argument for every command. Statements, backups and rows must be UTF-8. All output is UTF-8, whatever the locale. Scripts are read as before, since the planner refuses them with the line.

**Test.** `AccentsTest`.
