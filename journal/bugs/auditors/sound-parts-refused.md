# Daemons refused the sound parts of damaged copies

- **Found by** an independent test of repair on real processes, by a model.
- **Showed:** every part of three items was sound at some holder, and `get` and repair failed with 410.
- **Cause:** a last group of under 4 KiB was read like a challenge, which a lost copy must fail. A file of another length than its tree file states could not be opened at all.
- **Fix:** a download that gets 410 asks again for whole groups, as no challenge does. The daemon serves such reads at the item's true size, from the catalog or the tree file, as far as they verify. A fetch uses the daemon's own copy in the same way.
- **Cost:** one more request for a short download from a damaged copy.
- **Test:** `TestEverySoundGroupOfALostCopyCanBeDownloaded`, `TestACopyThatHasGrownIsRepairedFromItself`.
- **Options that lost:** starting a group earlier fails if that group is the damaged one. Letting the daemon serve any last group would let some challenges of a lost copy pass.
