# A key that an earlier search had missed was not reported

**Found** while the search learned 7z and lz4, and kept as a known issue. An unchanged file was searched again only if its name ended in `.7z` or `.lz4`.

**Cause.** A record said that its file was searched, but not by which search.

**Fix.** A record has the search's version, in an optional field. A file with an older one is read again, once. `provider hash` does the same.

**A first fix** read only files of up to 1 MiB, and those that begin as a container or compressed data does. It left a phrase in a long log or mailbox unreported. A file's start does not say what is in it.

**Cost.** The first import after the upgrade reads every file, and writes all their names anew. That can take days for a large archive, and resumes if it is interrupted. It was not measured at scale. A record grows by 4 bytes.

**Tests.** `TestAKeyThatAnEarlierSearchMissedIsReportedByEveryImport` and `TestWhatAnEarlierReleaseHasPassedIsSearchedAgainOnce`.
