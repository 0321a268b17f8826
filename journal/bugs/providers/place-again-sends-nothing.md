# `place`, run again after a kill, never delivered its change

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** It said "The catalog is unchanged" and exited with 0. When the folder was lost later, `recover` lacked all 30 files.

**Cause.** A command delivered only if that very process had signed. All commands that change the catalog shared this.

**Fix.** They deliver whenever the mesh is founded, unless given `--no-submit` or `--dry-run`.

**Cost.** A command with nothing to change asks the auditors, and fails if no quorum holds the newest change.

**Tests.** `TestPlaceAnswersForWhatItDidNotDoItself`.
