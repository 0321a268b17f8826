# Restored and emptied auditors signed a final epoch again

**Found by** independent tests of agreement and restores, by models, on real processes with no liar. Each gave an epoch two certified roots, and the client accepted both.

| what happened | why |
|---|---|
| Three of four were restored from recent backups. | They could not tell that from a power cut. |
| Four of seven were emptied, and two others were behind. | Each counted the others' answers, though all four knew of their loss. |
| A true head was not passed on, since it could not be verified or forgeries crowded it out. | Safety rested on a certificate reaching every restored auditor in time. |

**Cause.** A folder could not show that it was old. Earlier fixes each got one more certificate through, which cannot help when nobody in reach has one.

**Fix.** The stamp and the mark, as [the exchange](../../../docs/internals/exchange.md#marked-folders) describes them. A verdict that is computed under a certificate now also starts a new search, as a fetched one did.

| option | outcome |
|---|---|
| Whoever has lost records needs peers that have not | A review's prototype stalled a mesh whose logs were all damaged. The stamp keeps the signed root, so damage needs no mark. |
| Detect a copy by the file's change time | The review found that `chown` and a backup by hard links move it. The time of birth survives both. |
| Only count unmarked answers at recovery | This was built first, and the simulation found no second root in 12,000 seeds. `model/marks.pml` found one: damaged logs allow two decisions, and auditors that are then restored take the other. |
| Also sign only after more than `f` unmarked peers have | Chosen. The argument no longer depends on agreement or on logs, and the model holds in 1.8 million states. |
| Mark every empty folder until it has recovered | By reading, new machines for most seats would wait for each other. A recent verdict in which their keys have no seat ends the mark. |

A second independent test, by a model, broke the first version in four ways:

| how | fix |
|---|---|
| Emptied auditors were unmarked under new keys, and then restarted with their seated ones. | The stamp names the keys for which the mark ended. |
| An earlier release had run since the stamp was written, so `rsync` left it alone. | A stamp that is behind the verdicts counts as none. |
| A folder with only `public` passed for an upgraded one. | Verdicts without a log are marked. |
| A peer of the last release dropped marked answers, and a bare quorum stalled. | A question's nonce says whether its sender reads them. |

It also found that a mark outlasts a return to the earlier release, which stays a known issue. Dropping the mark of a stamp that is behind would also unmark an auditor that crashed while catching up.

**Cost.**

- A quorum of folders that are restored, emptied or moved within two epochs waits for `archive vouch`. So does a smaller group while at most `f` unmarked auditors run.
- After an outage of over two epochs, folders without a stamp or without times of birth need `vouch` where `submit` was enough.
- A marked auditor signs one trip later, for two epochs.
- Each epoch replaces the stamp twice, with two syncs each. One replacement lies between the decision and the signature. This was not timed.

**What remains** is [a limit](../../../docs/concepts/guarantees.md#limits): a quorum whose disks are rolled back whole. For such disks, a head that is unverified or crowded out is still not passed on.

**Tests.** `stamp_test.go` in `replica`, `TestAQuorumOfRecentBackupsThatReachNobodySignsNothing`, the simulation's disasters, and the model. Four planted bugs put the old logic back.
