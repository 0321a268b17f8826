# Disks that a daemon cannot tell apart

In each row the daemon has the same inputs in two cases, and the right answers differ.

| it should wait | it should admit the loss | it does | test of the wrong answer |
|---|---|---|---|
| A duplicate's disk is unplugged, and the linked file is deleted. | That disk was taken out for good. | wait, until `accept-loss` | `TestKnownBugDataWhoseOldDiskWasTakenOutIsNeverAdmittedLost` |
| An older clone is mounted, and the disk with the newer copies is on a shelf. | The disk died, and the clone has replaced it. | admit, and withdraw once it has read the copy again | `TestKnownBugAnOlderCloneOfADiskPassesForIt` |
| A Windows pool lacks a disk. It has a volume name, and is as large as its virtual disk. | A file was deleted from a plain disk of that size. | admit | `TestKnownBugAPoolAsLargeAsItsVirtualDiskIsTakenForAPlainDisk` |

The first two are proofs that some answer is wrong: the cases differ only in a disk that is not connected.

They do not prove that the second row errs on the better side. The daemon could notice that its store has gone back, by a counter in the store and in its notes, and wait. That costs two more synced writes for each upload, and an `accept-loss` after each restored backup. It cannot cover hashed disks, to which the daemon writes nothing. It was not built. The test copies a folder with its identity; no block device was cloned.

The third row holds only for what the daemon asks Windows. A pool's driver may give itself away in other answers, and we had no Windows machine or pool to ask.
