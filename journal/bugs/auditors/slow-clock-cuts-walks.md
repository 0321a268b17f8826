# With a slow clock, one stale server kept a client on an old verdict

**Found by** an independent test of the clients, by a model. It was a regression from [bounding the search](../clients/search-cut-short.md).

**How it showed.** With its clock some epochs slow, and four changes of charter since a stale mirror's verdict, `verdict` gave epoch 2 in place of 9, with exit 0.

**Cause.** A walk may have only as many handovers as the clock has epochs, unless more servers are on one than may lie. On a fast link honest walks come one after another, so each was cut alone.

**Fix.** Walks that were cut count towards that number. It costs nothing.

**Test.** "the clock is far behind", in `TestStaleAndLyingServersCostOnlyTime`.
