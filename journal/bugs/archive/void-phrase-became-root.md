# A phrase that was called void became the root key

**Found** by an independent test of the operator's tools, by a model. One sync failed while `keys new-phrase` or `upgrade` stored its change. The command said to destroy the new phrase. The next command took up the change and sent it, and the old phrase was dead.

**Cause.** The message went by whether the commit had succeeded, but a commit that fails may be on disk.

**Fix.** The phrase is called void only if the commit never began. Otherwise the command says to keep both phrases, and how to tell which is the root.

**Test.** `TestAPhraseIsNotCalledVoidWhileItsChangeMayBeSent`.
