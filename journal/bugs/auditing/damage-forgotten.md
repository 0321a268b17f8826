# The archive forgot that it had read wrong bytes

**Found** by an independent test of the life of a copy, by a model. `release` and `move` met rot at two stock servers, and refused. `repair status` went on counting three good copies, and 12 epochs later the service released the sound one.

**Cause.** The finding ended with the command, and no auditor was told.

**Fix.** Each read that meets wrong or missing bytes reports the offset to auditors, and leaves a note in `damaged/`. The copy then counts as absent: it is replaced, covers no release, and stays listed until a verdict marks it lost.
Each repair reads that offset again, and repeats the report. Only a whole read, or a new copy there, removes the note. Damage that a fetching daemon names is read by the archive first, since a daemon may lie.

A catalog setting would also reach a second folder, but would make a refused `release` sign a change. A lost note costs no last copy, since [one is always verified](../archive/samples-proved-copies.md).

**Cost.** One read of 32 KiB for each noted copy in each repair. A go-between that spoils the archive's read causes one extra copy.

**Tests.** `TestACopyThatWasReadWrongCoversNoLaterReleaseUntilItIsReadWhole`, which fails on 1cde446b, and `TestDamageThatTheArchiveMeetsIsReportedCountedAndReplaced`.
