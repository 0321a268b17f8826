# Disks that a daemon cannot tell apart

In each row the daemon has the same inputs in two cases, and the right answers differ.

| it should wait | it should admit the loss | it does | test of the wrong answer |
|---|---|---|---|
| A duplicate's disk is unplugged, and the linked file is deleted. | That disk was taken out for good. | wait, until `accept-loss` | `TestKnownBugDataWhoseOldDiskWasTakenOutIsNeverAdmittedLost` |
| An older clone is mounted, and the disk with the newer copies is on a shelf. | The disk died, and the clone has replaced it. | admit, and withdraw once it has read the copy again | `TestKnownBugAnOlderCloneOfADiskPassesForIt` |
| A Windows pool lacks a disk. It has a volume name, and is as large as its virtual disk. | A file was deleted from a plain disk of that size. | admit | `TestKnownBugAPoolAsLargeAsItsVirtualDiskIsTakenForAPlainDisk` |

The first two are proofs that some answer is wrong: the cases differ only in a disk that is not connected.

They do not prove that the second row errs on the better side. The daemon could notice that its store has gone back, by a counter in the store and in its notes, and wait. That costs two more synced writes for each upload, and an `accept-loss` after each restored backup. It cannot cover hashed disks, to which the daemon writes nothing. The test copies a folder with its identity; no block device was cloned.

**An attempt, which was not kept.** Each installed file raised a counter in `v1/items`, and the store proved no absence while that was below the highest in memory.

| run | result |
|---|---|
| the known-bug test | The bug was gone. |
| the short tests of `provider` and `folderstore` | One failed, and passed once `accept-loss` reset the counter. |
| the clone, after the folder is opened anew | The loss was admitted as before. A clone is usually mounted at a boot, so this needs the counter in the notes too. That was not built. |
| a backup restored for good, two more uploads, and one of those deleted | Neither loss was admitted, and both are without the counter. The store proves nothing more until a person runs `accept-loss`. |
| 400 tiny uploads, eight at a time, three runs on a busy machine | 1.36 to 1.57 s, against 0.54 to 0.62 s |

So a fix is possible, and this one is unfinished. It swaps a false admission, which the daemon withdraws by itself, for true losses that go unadmitted after every restored backup.

The third row holds only for what the daemon asks Windows. A pool's driver may give itself away in other answers, and we had no Windows machine or pool to ask.
