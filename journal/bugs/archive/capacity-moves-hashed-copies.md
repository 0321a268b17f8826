# A capacity moved a volunteer's hashed copies away

**Found by** an independent test of upgrades, by a model. A provider served 4 MB in place, and joined with `--capacity 2MB`. The service moved 10 of its 20 items away. That freed nothing, and halved its pay.

**Cause.** The daemon leaves hashed files out of its capacity. The archive compared the capacity with `Holdings`, which is made for audits and counts every copy. The room for new copies came from the same total.

**Fix.** Room and excess leave out the copies that an inventory brought to that provider. The chain of changes shows those, also for inventories of earlier releases and after `recover`. `in-place*.json` caches the answer until the next inventory.

| option, not built | against |
|---|---|
| ask the daemon | Daemons of earlier releases cannot say, and volunteers upgrade late. |
| a count of bytes in the catalog | Old inventories have none, and every release and drop would have to keep it right. |
| a join starts no shrink | The next `set --capacity` would. |

An archive that starts again lists all its uploads by an inventory. Taking those for hashed would have ended every shrink. So an inventory that has several providers and the stored names does not count.
If an old change is damaged, repair goes on, and the shrink is reported as stuck.

**Cost.** One reading of the chain after each inventory, and when a daemon with a capacity gets its first copies. Above 200,000 items that is done only for a daemon that seems to be over its capacity. Hashed data below the capacity then leaves that much room unused.

**Later.** An export does not say which copies are hashed, so this guess erred both ways after starting again. The archive now [asks the daemon](../../decisions/uploads-apart.md).

**Tests.** `TestACapacityMovesNoHashedCopy` and `TestHashedCopiesTakeNoRoomAndOnlyOthersAreMovedForALowerCapacity`.
