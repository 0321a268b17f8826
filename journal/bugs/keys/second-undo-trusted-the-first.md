# A second undo kept a thief's value that the first had put back

**Found** by an independent test of `undo`, by a model. A thief set a payee twice. The operator undid with an N that was too late, and then with the right one. The payee stayed the thief's first, and `rewards` paid it. Two stolen keys, undone one after the other, did the same.

**Cause.** The first undo is signed by the root, so the second took its edits for honest ones. The same went for addresses, keys, settings, released copies and the current version of a path.

**Fix.** An undo that left some stolen change standing is not trusted. Its edits of providers, settings and items count as a thief's. The names are worked out again, from where the earliest of the overlapping thefts began.

**Not chosen.** Distrusting every earlier undo would lose what only an undo writes, such as the marks of unproved copies.

**Cost.** The second undo may name the first thief's additions again, and have some copies proved once more.

**Test.** `TestASecondUndoTakesBackWhatTheFirstPutBackOfAThiefs`.
