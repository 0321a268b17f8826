# `drop` went by the names that were left after a loss

**Found by** an independent test of the archive's files, by a model.

**How it showed.** A pack of names was lost and given up. Then, each time with exit 0:

- `drop` of a spare copy's path took the item out of the catalog, though a lost name also had it. A backup then brought back the name, and no bytes.
- `drop --recursive` of a published folder left 2,922 of its 3,001 paths public, since it withdrew only those whose private names it found.

**Cause.** `drop` took the readable names for all names, and never looked at the recorded gaps.

**Fix.** While a gap is open, a path's drop keeps every item that the catalog had when the gap opened. It prints their IDs and exits with 3.
It also reads the published names themselves, and withdraws those under a dropped folder or of a dropped ID.
Importing a folder again does not end this, since the lost names may be of files that have been deleted.

**Cost.** After a loss that no backup mends, giving up an older file takes a second command, `drop ID`. Each drop then reads the catalog's changes up to the loss, and all published names. That was not timed.

**Tests.** `TestDropKeepsItemsThatALostNameMayHave` and `TestDropWithdrawsPublishedPathsWhoseNamesAreLost`. Both fail without the fix.
