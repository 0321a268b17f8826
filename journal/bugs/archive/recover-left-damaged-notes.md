# `recover` left damaged notes

**Found** by an independent test of the operator's tools, by a model. With an empty `private-folders.json` or `service.json`, `recover` exited with 0. Imports and jobs, or `archive status`, went on failing. `inspections.json` had the same fault.

**Cause.** Their readers refuse a file that does not decode, and `recover` never looked at them.

**Fix.** Once it has the names, `recover` renames such a file and warns. The readers stay strict, since an import that ignored the private folders' note could publish one. A damaged `withdrawing.json` is left alone on purpose: it may stand for a takedown that is lost.

**Cost.** The folder then knows only the private folders that the names have, like one that is recovered from nothing. The mark of a private import that never finished is gone, and the warning says to repeat it.

**Test.** `TestRecoverSetsDamagedNotesAsideAndKeepsSoundOnes`.
