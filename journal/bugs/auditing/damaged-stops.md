# Small damage, or a restore from a live backup, kept an auditor out

**Found by** independent tests of recovery and of the operator's tools, by models.

**How it showed.** A flipped first byte of the log, a flipped bit in the published genesis, or a missing file of the catalog each needed the operator.

**Cause.** The first passed for a newer format, and the second for another mesh. A missing file was not `catalog.ErrDamaged`.

**Fix.** Every later format of the log must begin with the byte 2, and any other is damage. The latest verdict says whose folder it is when the genesis disagrees.
A missing change, or a missing file of a committed version's generation, is damage.

**Cost.** Loading a version looks up two files for each earlier change of its generation.

**Tests.** `TestDamageCostsOnlyTheCommitThatItIsIn` in `internal/auditor/store`; `TestTheVerdictsSayWhoseFolderItIsWhenItsGenesisIsDamaged` in `internal/publish`; `TestAMissingFileOfACommittedVersionIsDamage` in `internal/format/catalog`.
