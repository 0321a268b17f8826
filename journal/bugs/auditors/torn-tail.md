# A plain power cut stopped a mesh with a bare quorum

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** On ext4, a write that was never synced kept its length and read as zeros. The auditor declared lost state, and waited for a quorum of others that did not exist.

**Cause.** Only a short last frame counted as never synced.

**Fix.** So does a last frame of the last segment in which a whole sector is zeros, whichever sectors those are. A flipped bit, or zeros with an intact frame behind them, is still damage. The format is unchanged.

**Cost.** A disk that blanks its last synced frames now looks like an old disk, as one that cut them short always did. The question at each start covers that.

**Tests.** `TestAPowerCutThatLeavesAnySectorsOfAWriteBlankIsNotDamage` in `internal/auditor/store`.
