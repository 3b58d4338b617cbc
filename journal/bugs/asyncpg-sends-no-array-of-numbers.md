# asyncpg couldn't send an array of numbers

**Found by** the developers. It gets an error, and nothing changes.

**Cause.** It asks about the type first, in catalogs that the port lacks.

**Fix.** `TypeLookUp` answers that one statement from the port's list of types. Running it would need `pg_range`, array types in `pg_type`, and arrays in results.
`set_config` can switch `jit` off, as newer versions of the driver do first.

**Test.** The script, which CI runs.

**Cost.** None.
