# A secret key inside a zstd, xz or bzip2 file was published

This entry extends [bug-key-in-backup](key-in-backup.md).

**Problem.** In an independent test by a model, `import` accepted 12 of 12 backups of the archive's folder that `tar` had piped through `xz`, `zstd`, `pzstd` or `bzip2`. It now refuses all 12, and accepts them without the key.

**Cause.** The search unpacked only deflate, and bzip2 inside zip. The other formats had been left out because their headers may ask for a window of gigabytes.

**Fix.** The search knows the three signatures. Libraries do the decoding. We read only the framing, to choose the window and to learn where a stream ends.
The windows of one file share 256 MiB, and a stream gets at most half of what is free. A stream that fails after it has outgrown a reduced window refuses the file.

| option | why not |
|---|---|
| Refuse every header that asks for a large window | zstd's signature occurs by chance once in 4 GiB (calculated), and a small file made by `zstd --long=31` needs no large window. |
| The xz library's reader of whole streams | It allocates whatever a block asks for. |
| Let the decoders read on into the next stream | The layer around them opens each stream too, so a file from `pbzip2` would pass the limit of 64 open members. |

**Cost.** Processor seconds of one `archive import` on a shared machine, for a CSV file of 34 MB. Before, a file of about 14 MB in these formats took 0.05.

| packed by | size | seconds |
|---|---|---|
| gzip, for comparison | 7.6 MB | 0.14 |
| zstd | 8.7 MB | 0.15 |
| xz | 6.6 MB | 1.06 |
| bzip2 | 5.4 MB | 2.50 |

So xz is read at about 6 MB/s a core and bzip2 at about 2 MB/s, which a large collection of such files will notice. `place` and `provider hash` run the same search.
An xz block of one chunk gets only the window that it needs: 2,000 tiny streams from `xz -9` take 0.13 seconds.

**False refusals.** Of about 6,500 real files, among them the test data of several compression libraries, one is newly refused: a zip file of cut zstd headers.

**What remains.** The search misses zstd with a dictionary, xz with the delta filter, a key that is cut between two whole xz streams, and the last block or chunk of a file that was cut short.

**Tests.** `TestAKeyIsFoundInBzip2XZAndZstdWhereverAReadEnds`, `TestConsecutiveStreamsAreUnpackedOnce`, `TestAStreamThatNeedsALargerWindowThanIsFreeIsRefusedAndNeverPassed`, `TestASignatureThatOccursByChanceRefusesNothing`.
