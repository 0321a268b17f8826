# The search for keys refuses two kinds of harmless file

These are open. They came with [bug-key-in-xz-zstd-bzip2](key-in-xz-zstd-bzip2.md), and an independent test by a model found them on real processes.

| file | result | cause | control that passes |
|---|---|---|---|
| 32 GiB of zeros in 1 MiB of zstd | `import` refuses it. If 840c2e0 imported it, `place` exits with 1 and makes no copy. | The budget of 1,100 bytes for each byte fits deflate, but zstd packs about 32,000 into one. | 4 GiB of zeros |
| 120 MiB with distant repeats, through `zstd --long` and then `zstd` | `import` refuses it. | A stream gets a power of two up to half of the free window memory. After any outer window, that is 64 MiB. | gzip as the outer layer |

Neither is fixed, since each fix raises a bound against decompression bombs. Both refusals are loud, and name a way round.

**Memory.** The 256 MiB of windows is for each file. On four cores, `import` peaked at 2.0 GiB for 500 files of 1 KiB that had been piped through `zstd --long`, and at 1.4 GiB for 16 large ones.

**What held.** 3,600 damaged or cut files without a key were all imported. 900 files with a whole stream that held a key, among damaged streams, were all left out.

**Tests.** `TestKnownBugOneLayerOfZstdCanExceedTheBudget`, `TestKnownBugALongWindowInsideAnotherZstdIsRefused`.
