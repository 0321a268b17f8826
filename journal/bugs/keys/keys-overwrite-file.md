# `keys --out PATH` overwrote any `PATH.json`

- **Found by** an independent search for losses, by a model.
- **Showed:** `--out archive/genesis` destroyed the genesis, and a stock provider's record replaced a daemon's.
- **Cause:** only the key file was guarded.
- **Fix:** a record replaces only an earlier record with the same key, or the same role and name.
- **Cost:** none.
- **Test:** `TestKeysReplaceOnlyTheSamePartysRecord`.
- **Options that lost:** allowing only the same key would refuse the manual's second rotation, where `next.json` is left from the first.
