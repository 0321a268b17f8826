# The service fetched a thief's changes, and the owner could not undo them

**Found by** an independent test of the operator's tools, by a model. A thief of the archive's key dropped all files and rotated the key. The manual said not to run `recover`, but the service fetched those changes within an epoch. The owner could then neither rotate the key nor found the mesh anew.

**Cause.** No command took a folder back to an earlier change.

**Fix.** `recover --back-to N` sets the later changes aside, forgets the names that they listed, and fetches those of change N.

The service still follows. A thief's changes are signed as a second folder's are, so only a person can say where they begin. Refusing just a change of key would not help: the drops come before it.

An independent test of this fix, by a model, found that a draft kept the thief's names, and that going back past the owner's own rotation succeeded without the key that the next steps need. Drafts now go too, and the command fails without that key.

**Cost.** One more flag. Copies that providers have pruned meanwhile are gone.

**Test.** `TestAFolderThatFetchedAThiefsChangesCanGoBack`.
