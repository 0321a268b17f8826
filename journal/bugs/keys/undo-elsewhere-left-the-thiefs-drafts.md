# After an undo on another machine, the robbed folder signed the thief's work again

**Found** by a model, by reading the code, and then shown by a test. A thief had dropped a file in the archive's own folder. The operator ran `undo` elsewhere, as the manual advises. Once the first folder had the new key, its next `place` signed the drop again, and told nobody.

**Cause.** Only the folder that ran `undo` deleted the stolen keys' drafts, and marked their changes as distrusted.

**Fix.** Every folder reads the stolen keys from the charter. It gives up their drafts, names the commands, and distrusts their changes that are set aside. The mark in the journal is gone.

**Cost.** A person must repeat their own unadopted edits by a stolen key, in whichever folder.

**Tests.** `TestAThiefsEditOfTheNamesIsNotSignedAgainAfterAnUndoInAnotherFolder` and `TestAStolenKeysCopiesAreListedAgainOnlyForAnItemThatHasNoOther`, whose undo is now another folder's.
