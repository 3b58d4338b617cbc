# Changed tests: saving

| Test | Change | Why |
| --- | --- | --- |
| `OneOffTest.aKeyIsRememberedByEveryMemberAcrossRestarts`, `aRequestThatRelease03Saved…` | They compare a repeat's receipt with the first in all but the stub's serials. | The serials are new, and say how far the disks are at each answer. Every field that was compared still is. |
