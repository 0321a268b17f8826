# After an undo a folder stayed unpublished, and nothing said so

**Found** by an independent test of `undo`, by a model. A thief unpublished one folder, and the operator published another. The undo exited with 0, and readers still lacked the first.

**Cause.** Readers can be pointed only at names that providers hold. Those were the operator's last, which were built on the thief's cut. The restored ones waited for a `place` that nobody was asked to run.

**Fix.** The undo says to run `archive place`, sets `needs_place`, and exits with 3. A running service places them by itself.

**Not chosen.** The undo cannot upload them, since daemons take the new main key's uploads only once the root's change is in force. Pointing readers at the names from before the theft would hide the operator's new folder instead.

**Test.** `TestAnUndoSaysIfReadersLackAFolderUntilTheNextPlace`.
