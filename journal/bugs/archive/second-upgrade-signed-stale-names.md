# A second run of `upgrade` signed stale names

**Found** by an independent test of the operator's tools, by a model. `upgrade` was killed before it sent anything, and another machine imported with the earlier release. After `recover` and a second `upgrade`, that import had no names.

**Cause.** The head that the first run had converted stayed in the cache, so the old names were never read again.

**Fix.** While the catalog is on the old format, no converted head is read. `recover` and `upgrade` delete such heads, put the manifest back, and name any edit that was made on top of them. The old names are opened with the former key, which the first run kept.

**Test.** `TestASecondUpgradeConvertsTheNamesAfresh`.
