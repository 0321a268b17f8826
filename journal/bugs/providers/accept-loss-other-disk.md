# `accept-loss` also unlinked a disk that was only unmounted

**Found by** an independent search for lost data, by a model.

**How it showed.** With one disk dead and another away, the command removed the links into both. The second's 5 intact copies were then marked lost.

**Cause.** It removed every link that led nowhere, and had no way to name a disk.

**Fix.** It takes the folders that are gone, and touches only links into those. With none it refuses if several are absent, and lists them.

**Cost.** Nothing shows which absent folders shared a disk, so one dead disk with several folders at its top must be named too.

**Tests.** `TestAcceptingOneDisksLossLeavesAnotherAlone`.
