# After `rotate-key` and a `place` that succeeded, the retired key still read the names

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** With one of three providers down, `place` said that it had stored the names, and exited with 0.

**Cause.** Since the names may never lose copies, an older manifest stays while it has more than the new one, whichever key sealed it.

**Fix.** It still stays, since losing the names would be worse. `place` now fails and says so, until the new names have as many copies.

**Cost.** None.

**Tests.** `TestPlaceFailsWhileARetiredKeyReadsTheNames`.
