# After a killed `unpublish`, `published` listed nothing while strangers listed the folder

**Problem.** In an independent test of the names, by a model, `unpublish` was killed while it uploaded. Run again, it said that nothing was published under that name, and `published` agreed. Four verdicts later a stranger still listed the folder.

**Cause.** An edit signs its snapshot, uploads it, and only then moves the catalog's pointers, which readers follow. Both commands looked only at the snapshot, and a refused edit returned before it stored anything. A repeated `drop` did the same.

**Fix.** The catalog already shows what is owed: its pointers differ from the signed snapshot.

- `published` lists what the pointers lead to. It exits with 3 if an edit is not stored, or a change is unsent. `submit` warns of an edit that is not stored.
- `unpublish` succeeds if the last edit took that name away, or readers still see it, and stores and sends what is left.
- A refused `drop`, `publish` or `unpublish` first finishes an edit that is not stored. That lists no interrupted import. A repeated `drop` still exits with 1, as it does after one that ended.

A first version of the fix left the folder public while no provider took uploads, and exited with 3. So if nothing stays published, the first change now takes the pointers away.
Doing that in every case was rejected: if the change were adopted alone, every other published folder would vanish with it.

**Tests.** `TestAKilledEditIsShownAndFinishedByRunningItAgain` and `TestPublishedFailsWhileAnEditIsUnsent`.
