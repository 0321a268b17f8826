# A secret key in lz4, 7z or xz with the delta filter was published

**Problem.** It was a known issue. The search did not know those formats.

**Fix.** It unpacks lz4's frames with `pierrec/lz4`, which the project already depended on, and undoes xz's delta filter.
A 7z file names its methods at its end, and the search reads once, from the start, also inside other archives. So a library for 7z is of no use. The search tries LZMA2 or LZMA on the streams after the first header, by their first byte.

**Cost.** Two more signatures are sought in every file. 7z files are imported at the speed of xz files. As with those, one that looks back over 128 MiB is refused.

**What remains.** 7z with other methods or with LZMA's properties changed, and all after its first LZMA stream; lz4's legacy format; dictionaries; the last block of a cut file; Git's differences. None of those was tried, and no list of formats is complete.
An independent test of the clients, by a model, published a key in a later stream, with files that 7-Zip made: `TestKnownBugAKeyInALaterStreamOfA7zFileIsNotFound`. Only the end of the file says where such streams begin, so a whole fix needs a second reading.
A build looked on through the file for the header of an LZMA2 stream. It found the key in one of that test's two files, since LZMA has no header. It also failed `TestStoredZerosInA7zFileAreNotTakenForLZMA`, with 100,026 bytes of work against a limit of 1,000, so it was not kept.

**Tests.** `TestAKeyIsFoundInBzip2XZAndZstdWhereverAReadEnds` has files from the programs lz4, xz and 7-Zip. `TestKnownBugAKeyUnderOtherCompressionIsNotFound` now uses PPMd.
