# A second undo brought back the first thief's edits

**Found** by reading, by a model, and shown by the test below. After the undo of one key, the undo of another key from the same change gave a provider the first thief's payee again.

**Cause.** An undo counts the root's changes that are never due as parts of an interrupted undo, and reverses them. It did that to a finished one too, while it trusted the first thief's key.

**Fix.** Only such changes after the last finished undo count. Edits of providers and settings by the keys of earlier undos stay stolen.

**Test.** `TestASecondUndoBringsBackNothingOfTheFirstThiefs`, which fails on df57152e.
