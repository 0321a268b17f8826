# A secret key in lz4, 7z or xz with the delta filter was published

**Problem.** It was a known issue. The search did not know those formats.

**Fix.** It unpacks lz4's frames with `pierrec/lz4`, which the project already depended on, and undoes xz's delta filter.
A 7z file names its methods at its end, and the search reads once, from the start, also inside other archives. So a library for 7z is of no use. The search tries LZMA2 or LZMA on the streams after the first header, by their first byte.

**Cost.** Two more signatures are sought in every file. 7z files are imported at the speed of xz files. As with those, one that looks back over 128 MiB is refused.

**What remained.** 7z with other methods or with LZMA's properties changed, and all after its first LZMA stream; lz4's legacy format; dictionaries; the last block of a cut file; Git's differences. None of those was tried, and no list of formats is complete.
An independent test of the clients, by a model, published a key in a later stream, with files that 7-Zip made. Only the end of the file says where such streams begin, so a whole fix needs a second reading.
A build looked on through the file for the header of an LZMA2 stream. It found the key in one of that test's two files, since LZMA has no header. It also failed `TestStoredZerosInA7zFileAreNotTakenForLZMA`, with 100,026 bytes of work against a limit of 1,000, so it was not kept.

**A second look.** Once the index at the file's end has passed, the search reads from it where each stream begins and how it is packed. It then unpacks those that the first reading could not, with LZMA, LZMA2 or Deflate, and the delta filter.
`import` reads them from the file again. Where that cannot be done, as inside a compressed file or in `provider hash`, the last 16 MiB are kept in memory, since 7-Zip mostly adds files there.

7-Zip 26.02 packed 102 MB of source code and one program in eight ways, and then added a key to each. `import` refused three of those before, and all eight now. It refused none without the key.
Streams that were passed over now take the time of any other: the file with LZMA that is not solid took 6.1 s, and 0.1 s before. With 7-Zip's default method it is 3.9 s, as it was. Each is one run on a busy machine.

| not chosen | why |
|---|---|
| `bodgit/sevenzip` | It would add PPMd. But it needs the whole file, so it cannot search one inside another, and its decoders would be outside the search's bounds on memory. It was not run. |
| refusing each file with a stream that was not searched | An archive could not store old 7z files that are not solid, and those are harmless nearly always. |

PPMd, later volumes and the middle of a long file that is read once stay known issues.

**Files that were imported before.** A record does not say for which formats its file was searched, but the names do say which records were converted and not changed since.
So the first import after `archive upgrade` reads files named `.7z` or `.lz4` again. Reading every file again would cost a large archive weeks, so other names stay a known issue.
The first form of this fix asked whether any import had confirmed the record. The fifth release's own imports do that, so it missed that release, and its test had only a manifest. An independent test, by a model, found that with the released program.

**Tests.** `TestAKeyIsFoundInBzip2XZAndZstdWhereverAReadEnds` has files from the programs lz4, xz and 7-Zip. `TestKnownBugAKeyUnderOtherCompressionIsNotFound` now uses PPMd.
