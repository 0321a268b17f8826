# `--offset 8.2MB` and `--length 8.2MB` were a byte off

- **Found by** an independent test of the clients, by a model.
- **Showed:** 6 of 8 decimal ranges were wrong, with exit 0.
- **Cause:** `humanize.ParseBytes` multiplies floats and truncates.
- **Fix:** every size flag uses the same library's `ParseBigBytes`, which is exact.
- **Cost:** none.
- **Test:** `TestSizesAreExact`.
