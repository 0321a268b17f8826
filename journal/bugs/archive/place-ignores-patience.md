# `place` moved the copies of a provider that `repair` was waiting for

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** Under `repair --follow --patience 24`, a routine `place` took all 19 copies from a provider that had been away for four epochs.

**Cause.** `place` now counts no copy that is gone, and judged that by the default patience.

**Fix.** `repair` notes its patience in the folder, and `place` goes by it.

**Cost.** None.

**Tests.** `TestPlaceIsAsPatientAsTheLastRepair`.

**Tried.** The first fix wrote the note only when there was something to repair, and the case stayed wrong.

**A regression,** found by an independent test of the fix, by a model. One `repair --patience 1` made every later `place` as hasty. Only a longer patience now carries over.
