# `restore --at` gave another snapshot for one that was lost

**Found by** an independent test of the clients, by a model. After a head was given up, its time and its number each gave older files, with exit 0.

**Cause.** A gap counts only from the snapshot that gives the head up. Snapshots that the folder made before that reuse the lost numbers, and a time chose the last snapshot that was left.

**Fix.** Giving up a head also records a gap for the snapshots since the last import or drop that precedes its change. It is filled at once, so it concerns no later snapshot, and needs no new format.
A time is refused if it falls just before that gap, or where the history skips numbers. The message gives the number of the snapshot before.

**Cost.** Snapshots after that import or drop, such as one of `publish`, are doubted though they may be older than the loss. If no import or drop has recorded its scope, all are.

**Test.** `TestNoOtherSnapshotStandsInForOneThatWasLostWithItsHead`. No test asks for a time where the history skips numbers.
