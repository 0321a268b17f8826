# A tree file with a wrong first byte was never built again

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** the daemon answered 500 for an intact copy, pass after pass of the scrub.
- **Cause:** that byte is the version, and another version was not counted as damage.
- **Fix:** any header but that of version 1 is damage. A tree file can always be built again from its item.
- **Cost:** none.
- **Test:** `TestATreeFileWithAnyWrongByteInItsHeaderIsBuiltAgain`.
