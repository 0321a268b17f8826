# A lost index rolled members back in silence

**Found** by an independent test that followed a reviewer's lead, by a model. A stolen service key released the newest index by force. A member then got "500 mg" for "5 mg, corrected", with exit code 0.

**Cause.** The reader took an index with no holders for one that was not placed yet, and said nothing. A verdict cannot tell the two apart.

**Fix.** A machine remembers the newest index that it has opened. If that one has no holders, reads fail. Whenever an index is passed over, or the pointer has gone back, `get`, `ls` and the gateway warn, and `restore` exits with 1.

**Not chosen.** Failing whenever an index is passed over would close the folder from each import until its `place`. Failing when the pointer has gone back would close it after an honest `undo`.

**Cost.** One small file for each private folder in the client's state. A machine that never read the lost index gets the earlier bytes, with the warning.

**Test.** `TestAMemberNeverGetsAnEarlierImportInSilence`.
