# A daemon did not own up when reads found its copies cut short

**Found by** an independent test of the fixes to losses, by a model.

**How it showed.** With 80 of 200 copies cut to nothing, it admitted them only at its next scan, which can be an epoch later.

**Cause.** A read past a file's end was taken for the reader's mistake.

**Fix.** It makes the copy a suspect, whose size is then compared with the catalog's. That costs one look at the file.

**Test.** `TestAReadPastACopysEndMakesItASuspect`.
