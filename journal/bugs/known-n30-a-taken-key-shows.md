# A tenant can learn that another holds a key (open; no fix is possible)

**Found by** a reading of the manual.

**Why it stays.** It takes a table whose primary key lacks the tenant column. Take two runs in which a tenant inserts a key, which another tenant holds in just one of them.
Where it is free, the insertion must work. Where it is held, it can work only by replacing the other's row or by breaking the key, and a false 200 would show at the next read. So the answers differ.
With the tenant column in the key, `TenantsTest.allThatItGetsIsTheSameWhetherOrNotAnotherHasRows` finds no difference. Against the nodes of release 0.5 it fails, since a tenant gets another's `more_rows`.
