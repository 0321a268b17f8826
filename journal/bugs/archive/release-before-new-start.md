# Between `found --anew` and its start, `release` gave up only copies

**Found by** an independent search for ways to lose data, by a model.

**How it showed.** Five items whose only copies had been assigned, and had come due, were released without `--force`.

**Cause.** The epoch is 0 before a mesh starts, so those copies seemed unfinished.

**Fix.** The copy that is released counts as finished if it is due before the first epoch. The other copies get no such credit, since the first epoch may be far above any that the old mesh reached.

**Cost.** Until the start, an assigned copy stands in for a released one only after `archive done`.

**Tests.** `TestReleaseKeepsAnOnlyCopyBeforeANewMeshStarts`.
