# Founders that were restored from an old backup signed the history again

Superseded by [restored auditors sign final epochs again](../auditing/silence-taken-for-proof.md), which removed this search.

**Found by** an independent test of the fix for [empty founders](empty-founders.md), by a model. The second version has it too.

**How it showed.** A mesh had grown from 4 auditors to 13. Three founders were restored from a snapshot of epoch 1 while the fourth was down. Though `--bootstrap` named sound auditors, they gave epochs 2 to 7 second roots.
With snapshots 0.6 s apart they signed nothing, and stayed behind. One backup beside two empty folders was enough too, since fetching its verdict ended the others' search.

**Cause.** Only an auditor with no verdict at all looked for the mesh. Any verdict of over two epochs ago says as little of today's roster.

**Fix.** Such an auditor asks every server once before it takes part, and waits for any verdict that is over two epochs later. An empty one's search goes on until its verdict is recent.
A verdict within two epochs holds nobody up: its roster is known, and a liar that keeps its table back could otherwise stop a mesh that restarts.

**Cost.** After an outage of over two epochs a start takes one round of requests, and about 10 s more if a server hangs.

**What remains.** If nobody with a later verdict can be reached, they cannot tell this from a restart of the whole mesh, which must go ahead.
A test of the fix, by a model, showed two gaps, on which no fix was tried. They look only once, so if that fails they sign again or stay behind, though `--bootstrap` answers 2 s later.
And a clock that is behind at the start skips the look: `TestKnownBugARestoredFounderWhoseClockIsBehindDoesNotLookForTheMesh`. Looking at every start, and again while a verdict is long overdue, should close both.

**Test.** `TestFoundersFromAnOldBackupFindTheMeshBeforeTheySign`. `TestKnownBugFoundersFromAnOldBackupThatReachNobodyElseSignAgain` shows the rest.
