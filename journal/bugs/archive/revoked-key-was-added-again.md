# `keys add` took a revoked key

**Found** by independent tests of the core and of the operator's tools, by models. The command exited with 0. Auditors then refused that key's changes, which held up its folder.

**Cause.** The charter records the keys of an `undo`, and not those of a plain `keys revoke`.

**Fix.** `keys add` refuses every key that an earlier charter listed and the newest does not. `rotate-key` may go back to an earlier main key, so it asks the auditors whether the key is revoked.

**Test.** `TestAKeyThatWasRemovedCannotBeAddedAgain`.
