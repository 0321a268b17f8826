# Two tests of takedowns failed under load

**Found** by runs of `e2e/archive` on a busy machine. In both the logs show that the product did as it promises.

| test | what happened | change |
|---|---|---|
| `TestAFolderGoesFromCopiesToStripesAndATakedownLeavesNoBytes` | `drop --now` signs the drop before it repacks. `repair --follow` saw the drop and packed the other seven items first, so the command did not print "Packed 7 items". | One of the two must report packing them, and the command must report the old stripe as waiting. The test still ends with one stripe and four shards on disk. |
| `TestAPrivateFolderIsReadByItsGroupAndIsOnNoOtherDisk` | A verdict verified under half of the providers, so `withdraw` kept the old stripe listed and exited with 3. | It shares the other takedown test's loop. That allows three repeats, only with that message, and only after a verdict that was late or left a provider unverified. |

**A wrong guess.** The first change demanded that just one of the two packs the items. Under load both did, side by side, and the catalog still ended with one stripe. That costs a second upload of its shards, and the old test allowed it.
