# A key that an earlier search had missed was not reported

**Found** while the search learned 7z and lz4, and kept as a known issue. An unchanged file was searched again only if its name ended in `.7z` or `.lz4`.

**Cause.** A record said that its file was searched, but not by which search.

**Fix.** A record has the search's version, in an optional field. A file with an older one is read again if it has up to 1 MiB, or begins as a container or compressed data does.

**Not chosen.** Reading every file again would take days for a large archive. So a respaced phrase in a plain file of over 1 MiB is reported only once that file changes. Recording only the files that were read would open the others at every import.

**Cost.** The first import after the upgrade opens each file, reads those, and writes all their names anew. That was not measured at scale. A record grows by 4 bytes.

**Test.** `TestAKeyThatAnEarlierSearchMissedIsReportedByEveryImport`, whose file now has no telling name.
