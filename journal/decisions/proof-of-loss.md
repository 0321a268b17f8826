# Only proof marks a copy lost

**Problem.** A *lost* copy is replaced and released at once, and its pay ends. Independent tests, by models, had intact copies marked lost in six ways:

| way | cause |
|---|---|
| a tunnel answers 404 (3 of 3 copies) | Readers took any 404 for the daemon's word. |
| a cache keeps a 404 (`get` failed for 6 of 6 copies that were back) | The daemon sent no `Cache-Control`. |
| an old daemon runs on after a move (14 of 14 new copies) | It admitted whatever its own store lacked. |
| a disk dies below FUSE or a loop device | Eight probes guessed whether an I/O error was a bad block. That was the fifth version of the guess. |
| disks without stamps change places | Other files vouched for a folder. That was about the fifth version too. |
| `v1/trees` is deleted | A missing tree file counted as a missing copy. |

In the other direction, a lost copy that came back damaged in the middle was restored by two short reads.

**Decision.** Rules 4 have a safe word for doubt: *unavailable*, which is repaired after some patience. So the daemon says "lost" only on proof, and 503 otherwise.

- Proof is a missing file or wrong bytes, in a store with the right identity and, for a hashed file, a folder with the noted stamp. `rot.go`, `swapped.go` and the proofs by neighbours are deleted.
- The daemon reports a range that it cannot read, as a client would. It first narrows the range to one group of 16 KiB, since the system can fail a whole block of readahead for one bad page.
- Its "missing" has a header that names the item. A daemon of the last release sends none, so its 404 counts as silence. Its challenges fail as before and it still admits its losses, so no code is kept for it.
- A mismatch inside one group proves the data wrong, since the hash above it was verified. Any other mismatch may be the tree's, and one whole read decides: it gives a new tree file or the proof.
- A lost copy is withheld from reads of up to 4 KiB until it has been read whole. The list is saved before an admission leaves.

## Which daemon may speak

[bug-admission-unconfirmed.md](../bugs/providers/admission-unconfirmed.md) supersedes the handling of silence in this section.

| option | result |
|---|---|
| Ask the catalog's address for each copy before admitting it | One request for each loss, and no answer while the new machine is down. |
| Take arriving challenges as proof | A guess. Auditors also read the former address during a move, and anyone can send reads. |
| A new path that returns an ID of the process | A change of protocol, and proxies may forward only the known paths. |
| **Ask the address for a random item, and see whether the request arrives** | Chosen. One request for each admission, and no change of protocol. |

The cost: behind a router without hairpinning a daemon cannot prove its address. It then reports its losses and the auditors vote, at about 15 copies an epoch for a small provider.
It still withdraws losses that auditors confirmed, since they read those again themselves.

## Withholding all reads, or short ones

Refusing every read of a lost copy is simpler to state. But two holders that are damaged in different places still give a whole download, and that would end.
Auditors restore by reads of up to 4 KiB, or of a whole item of up to 16 KiB, so refusing the short ones is enough.

Withholding begins when the daemon's check finds the loss or a verdict lists it, and not at the failed read. Anyone can ask for an item that was never here, and only the placements give the size.

## What went wrong on the way

- The first version built tree files only in a folder that had proved itself. On a disk without stamps an intact copy then stayed unavailable for good. The seeded test found it in 4 of 12 seeds.
- The header named only the item. An independent test, by a model, then pointed one provider's address at another's daemon, and 15 of 16 intact copies were marked lost. It now comes with the daemon's key.
- The daemon's own test of its address was not enough, as the same tester showed twice (26 of 26 intact copies each time). A daemon of the last release makes no test, and an old machine whose `/etc/hosts` has its own name passes it.
  Refusing all admissions from older programs would fail every volunteer who has not upgraded, for any large loss. So the auditor that takes an admission now challenges one of its copies, and drops it if that passes. A true admission never does, since its copies are withheld.
  The daemon's test stays, because it still holds while the new machine is down. An older daemon's admission of a copy that is damaged in the middle is now dropped, and that loss is left to votes.
- Without the neighbours, `accept-loss` would have removed every link into a folder without a stamp, and one file that was away for a moment would have kept the daemon unready. Both now look at the file first.

**Cost.** A bad block is repaired after the archive's patience, and no longer at once. On a file system without stamps, and for links from before stamps were noted, a real loss waits for the auditors or for `accept-loss`.
A daemon with any listed loss fetches each verdict's table, since an unchanged count does not show an unchanged list.

**Tests.** `TestOnlyACopyWhoseBytesAreGoneIsCalledLost` runs random sequences of deletions, bad backups, damaged trees, swapped disks and restarts. The others are beside it in `internal/provider/proof_test.go`.
