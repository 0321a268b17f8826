# Bugs that were noticed by reading, and now have tests

**Found by** the authors of other fixes, all models, from the code. Each shows in a test in one process. None was run on the real programs, and no fix was tried.

| test, after `TestKnownBug` | what a fix needs |
|---|---|
| `NamesThatAnEarlierReleaseGaveUpLeaveNoDoubt` | To infer the loss from the history, which has only the command `drop` and an ID. |
| `FLiarsAndACopiedFolderCanLoseAnAcknowledgedReport` | A marked folder must wait for seals, [which costs availability](../../limits/unnoticed-old-disk.md), and a new model check. |
| `ARestoreByChecksumWithoutHiddenFilesGoesUnnoticed` | A way to tell it from a folder in which an earlier release merely ran. |
| `AKeyThatAnEarlierSearchMissedIsNotReported` | The version of the search in each record. Earlier releases refuse a record with an unknown flag. |
| `OneServerUnderTwoHostNamesCountsAsTwoCopies` | A way to tell one store from two buckets of one service. [A later attempt failed.](../archive/one-server-by-name-and-address.md) |
| `AnItemWithAFullListOfHoldersIsNotRepaired` | A release before its replacement exists, which the one test for all releases forbids. [Fixed later for lost copies.](../archive/full-list-of-holders.md) |
| `ARestartInTheFirstSlotOfASplitForgetsIt`, `TwoRoundsOfRestartsPassForASplit` | To store what caused a break. |
| `ARotationThatTheDaemonMissedMakesItsStoreLookShared` | A new genesis that proves the earlier keys. |

**Wrong guesses.** The first tests of splits showed no bug. Restarts in turn kept the split in all 6 timings tried. With all auditors off across the slot's end, 3 of 6 forgot it.
Two rounds of restarts passed for a split only when the first began 0.2 slots into the epoch's second slot, and the second 0.4 or 1.1 slots later. Some twenty other pairs did not. Why was not traced.
