# `provider hash` never searched again what an earlier search had missed

**Found** by an independent test of the fixes to takedowns and private folders, by a model. A recovery phrase over two lines, which df57152e had passed, stayed linked and went into the new inventory.

**Cause.** The progress file did not say which version of the search had read a file.

**Fix.** A record's key has the version. A file with an older record is read again if `import` would do so: when it is packed, or at most 1 MiB. One that cannot be unpacked stays in service.

**Cost.** The first run opens every file, and reads those. The older records stay, so such a progress file and the memory for it double.

**Test.** `TestWhatAnEarlierReleaseHasPassedIsSearchedAgainOnce`.
