# Readers hashed a forged bulletin before they checked its signature

**Found by** an independent test with lying auditors, by a model.

**How it showed.** An unsigned list of a million entries cost a gateway a third of a core.

**Cause.** The whole file was fetched and decoded first.

**Fix.** The offered head is verified before anything more is fetched, and the head of the download before its list is read. The same run now takes 1% of a core.

**Cost.** A second signature check for a long list.

**Tests.** `TestAForgedBulletinIsNotFetchedWhole`.
