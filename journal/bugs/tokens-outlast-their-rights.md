# Four places where a token got a little more than its rights

**Found by** independent testers and an audit (models), as leads.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A token for one stream listed every stream's columns. | Control didn't know the token's streams. | `Caller` carries them. | `TenantsTest.aTokenForOneStreamReachesNoOther` |
| A change or a read that waited for the table trio went on after a revocation. | The token was checked only on arrival. | It is checked after each reading of the table, and before any read's answer leaves. | `TenantNeighboursTest.aChangeThatWaitsWhile…`, for changes |
| A question ran, and sent its progress, until its 401. | The same | It is cancelled within a second. | None |
| After `tenant_column` moved to another column, tenants could replay by the old one, which SQL hid. | Events asked only whether a version had some such column. | Replays begin with the present column. | `TenantsTest.itReadsOnlyTheVersions…` |

**Cost.** Renaming the tenant column ends tenants' replays of earlier windows, and a console that reconnects across that change gets 410.

**Left.** A batch that was already on its way to the trio may be saved after the revocation.
