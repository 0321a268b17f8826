# A secret key inside a tar, gzip or zip file was published

This entry supersedes the search in [bug-key-in-snapshot](key-in-snapshot.md). [bug-key-in-xz-zstd-bzip2](key-in-xz-zstd-bzip2.md) adds three formats to it.

**Problem.** An independent test, by a model, imported three backups of the archive's folder: a tar of 80 KiB, a `.tar.gz` and a `.zip`.
`import` and `place` exited with 0, and a client with no key fetched all three.

**Cause.** The search was a separate read of files of up to 64 KiB, and knew no compression.

**Fix.** `intake.Hash` hashes a file, reads it to its end and searches it, in one pass. `import`, `provider hash` and the check before an upload all call it.
The manifest marks files that passed it, so the first import after an upgrade reads every file again.

## Options

| option | outcome |
|---|---|
| Move the key out of the archive's folder | Not built. It breaks every script, and a backup of the home folder would still hold the key. |
| Parse archives with `archive/tar`, `archive/zip` and `compress/gzip` | Not built. `archive/zip` needs the index at the end, and so a second pass and a temporary file for each nested zip. A parser also stops at the first damage. |
| Search every byte, and unpack wherever a gzip or zip signature appears | Chosen. It needs no file names, covers every uncompressed container, and a damaged member does not hide the next. |
| Also unpack zstd, xz and bzip2 | Not built. A zstd or xz header may ask for a window of gigabytes, and zstd's signature occurs by chance once in 4 GiB (calculated), so a bound on memory would refuse innocent files. The manual lists these formats as not searched. |

A signature that occurs by chance costs one decoder, which fails within a few KiB. The layer around it searches the same bytes all the same.
Consecutive gzip members are joined into one stream, since bgzip may cut a key in two.

**Bombs.** Deflate packs at most 1,032 bytes into one. The budget is 16 GiB plus 1,100 times the file's size, so a single layer always fits. It began at 1 GiB, which refused a `.tgz` that held a gzipped blank disk image of 3 GB.
At most 64 members are open, which bounds memory at about 8 MiB a file, or 256 MiB with bzip2 (calculated). A file beyond either bound is refused, and never passed.

**Other methods of zip.** The first version unpacked only deflate, and a second test by a model found keys passing in zip files with bzip2 and LZMA. Now bzip2 is unpacked, and the rare methods are refused.
Deflate64 is too common to refuse, since Windows writes it for large files, and our libraries have no decoder for it. So it is read as deflate for as long as the two agree.

**Exit code.** A skipped key file loses nothing, so `import` exits with 0. A refused backup is data that the user asked to store, so it exits with 1.

## Cost

`go test ./internal/format/intake -run '^$' -bench .`, in memory, one run on one core of an AMD EPYC that other work shared. MB/s of the file as stored:

| data | hash only | with the search |
|---|---|---|
| random bytes | 3,729 | 1,739 |
| CSV with two underscores a line | 3,720 | 1,183 |
| one CSV file of 4 KiB | 1,864 | 750 |
| gzip of random bytes | 3,378 | 1,157 |
| gzip of that CSV | 4,274 | 118, or 505 unpacked |
| zip of 8,192 files of 4 KiB | 3,585 | 68, or 241 unpacked |

The whole of `archive import`, from tmpfs, with the previous release and this one run alternately three times each. Other work kept the four cores busy, so these are seconds of processor time, user and system:

| data | before | after |
|---|---|---|
| 8 random files, 1 GiB in all | 0.56 to 0.61 | 0.95 to 1.17 |
| 8 `.tar.gz` files of Go's source, 303 MB that unpack to 1.1 GB | 0.14 | 3.04 to 3.17 |
| Go's source as 11,478 files | 1.01 to 1.38 | 0.81 to 0.94 |

Small files got cheaper, probably since they are no longer read twice. `import` hashes up to 8 files at once, so one large compressed file goes at the speed of one core. `place` pays the same again before an upload.

**What remains.** A key that is encrypted, in base64 or under other compression is not found. Nor is one in an item that is already at providers and no longer on the archive's disks.

**Tests.** `TestAKeyIsFoundInAnyNestingOfArchivesAndNothingElseIs`, `TestABombIsRefusedAndNeverPassed`, `TestAKeyThatAnEarlierReleaseListedIsReportedAndNeverUploaded`.
