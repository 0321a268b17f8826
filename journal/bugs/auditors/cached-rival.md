# A change that could still be replaced was served as immutable

**Found by** a reading of the documents against each other, by a model: one said that changes may be cached for good, and another that an auditor replaces a rival.

**How it showed.** Only in a test. An auditor sent any change that it held, with its tree file and listings, for caching for a year. A cache in front of it would go on serving a rival that the mesh had refused,
so nobody could get the adopted one through that cache.

**Fix.** They are sent with `no-cache` until the latest verdict has adopted the change. **Cost:** a cache does not spare the auditor those requests for up to an epoch.

**Test.** `TestAChangeIsCachedForGoodOnlyOnceItIsAdopted`.
