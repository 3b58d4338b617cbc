# Changed tests: saving

| Test | Change | Why |
| --- | --- | --- |
| `OneOffTest.aKeyIsRememberedByEveryMemberAcrossRestarts`, `aRequestThatRelease03Saved…` | They compare a repeat's receipt with the first in all but the stub's serials. | The serials are new, and say how far the disks are at each answer. Every field that was compared still is. |
| `FencingTest.aFencerThatDiesIsReplacedOrOverridden`, `liftingAFenceAloneCanLose…` | The fenced member's machine now boots before it returns. | Within one boot it no longer needs the second order, which both tests give and check. Their assertions are unchanged. |
| `CoincidingFaultsTest.aMemberThatDiesWhileARestartedOne…` | It is no longer expected to fail. A copy with a reboot is. | It is fixed within one boot. |
| `checks/campaigns/snapshots.py` | It no longer waits for the agent's receipts before an episode. | That wait had eased it. It is now as it was before. |
| `RestoredFilesTest.andTwoThatWereKilled` | It is no longer expected to fail. A copy with a power loss is. | It is fixed within one boot. |
