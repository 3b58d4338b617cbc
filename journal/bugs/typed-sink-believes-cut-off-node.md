# A typed sink stored counts as times

**Found by** an independent tester (a model). Beside a cut-off node, a `TIMESTAMP` column became a `BIGINT`, and its values were stored as times in 1970.

**Cause.** The sink asked one node for the query's newest columns, and took its windows from another.

**Fix.** A window carries the columns of the version that gave it, and `?with=columns` puts them in its event. `QueryColumns` and the guessing of types from values are gone.

**Test.** `WindowColumnsTest`, on real nodes, and the typed cases of `SinkTest`.

**Cost.** A new parameter. A typed sink needs nodes of its own release. It makes one request fewer for each window.
