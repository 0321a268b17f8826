# A daemon that can write nothing cannot know what it used before a restart

**Two worlds.** Its folder records verdict 2. In one world it then used verdict 3 from memory. In the other it was switched off before that. After the restart it reaches only servers at verdict 2.
Disk and inputs are the same. It must refuse verdict 2 in the first world, and has to serve by it in the second.

So one of three things must give:

| choice | result |
|---|---|
| Use no verdict that is not recorded. | The gateway does this. A daemon would [go on running a withdrawn client's jobs](../bugs/providers/full-disk-charter.md), or have to refuse all. |
| After every start, act only on a quorum's word. | No daemon or relay that restarts could work while the mesh lacks a quorum, or from a mirror. |
| Go on from memory. | Daemons and relays do this, with a warning. If the folder is unwritable at the start, they [first need a current verdict or a quorum's word](../bugs/clients/unwritable-state-goes-back.md). |

What is left takes an unwritable folder, a restart that also mends it, and only stale servers. That start looks like any other.
This is a choice among losses, and no proof that never going back is impossible: the second row would do it, but no restarted daemon could take an upload while the mesh is down.

**Test.** `TestKnownBugAServerWhoseDiskIsMendedAsItRestartsGoesBack`.

**Since then.** Daemons and relays have moved to [the first row](../decisions/unrecorded-verdicts.md), and that test is an ordinary one.
