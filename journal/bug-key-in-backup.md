# A secret key inside a tar, gzip or zip file was published

This entry supersedes the search in [bug-key-in-snapshot](bug-key-in-snapshot.md).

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

**Bombs.** Deflate packs at most 1,032 bytes into one. The budget is 1 GiB plus 1,100 times the file's size, so a single layer always fits.
At most 64 members are open, which bounds memory at about 8 MiB a file (calculated). A file beyond either bound is refused, and never passed.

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

`import` hashes up to 8 files at once. One large compressed file goes at the speed of one core.

**What remains.** A key that is encrypted, in base64 or under other compression is not found. Nor is one in an item that is already at providers and no longer on the archive's disks.

**Tests.** `TestAKeyIsFoundInAnyNestingOfArchivesAndNothingElseIs`, `TestABombIsRefusedAndNeverPassed`, `TestAKeyThatAnEarlierReleaseListedIsReportedAndNeverUploaded`.
