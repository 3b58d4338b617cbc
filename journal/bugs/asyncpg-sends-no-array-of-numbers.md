# asyncpg can't send an array of numbers (open)

**Found by** the developers. It gets an error, and nothing changes.

**Cause.** It asks about the type first, in catalogs that the port lacks.

**Fix.** None tried. It needs `pg_range`, array types in `pg_type`, and the types `oid[]` and `"char"`.

**Test.** The script, which is expected to fail.

**Cost.** None.
