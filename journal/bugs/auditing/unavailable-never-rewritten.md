# With no spare provider, an unavailable copy was never mended

- **Found by** an independent test of the fixes to losses, by a model, which read it in the code.
- **Showed:** `repair` failed for the item each time, though its provider passed and took uploads.
- **Cause:** only lost copies were overwritten in place, and rules 4 call some of those unavailable.
- **Fix:** after `--patience`, an unavailable copy is overwritten like a lost one.
- **Cost:** one upload, which was needless if the disk comes back.
- **Test:** `TestRepairOverwritesAnUnavailableCopyWhenNobodyElseHasRoom`.
