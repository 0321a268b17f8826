# Another change with the same command line hid a lost one

**Found** by an independent test of the archive's changes, by a model. `archive update new.json` lost to another folder's change. The same command with another client's record in that file cleared the loss, so a leaked key stayed authorized and `submit` exited with 0. df57152e named the loss.

**Cause.** The [journal](../../decisions/journal-of-signed-changes.md) knew a command only by its words.

**Fix.** An entry also has a hash of what the command read, and only a run with the same hash clears it. That covers `add`, `update`, `keys add`, `group create`, `group add` and `inventory`.

**Cost.** An inventory is hashed as it is read, which was not timed. If a newer inventory makes up for a lost one, a person must say so with `submit --forget-lost`.

**Test.** `TestTheSameCommandWithOtherInputHidesNoLoss`, which fails if the hashes are not compared.
