# The search for keys was slow on a stored 7z file, and refused one that was cut short

**Found by** an independent test of recent fixes, by a model. Both came with [the search of 7z files](key-in-lz4-and-7z.md).

**Cause.** Stored data that begins with zeros was taken for LZMA, and zeros decode without an error: 4 MiB took 11.6 s.
And a 7z file names its window only at its end, so any failure after 64 MiB of output counted as a lack of window.

**Fix.** Sixteen zeros are not the start of LZMA. A stream that uses up an input that is shorter than the header says has not failed for its window.

**Tests.** `TestStoredZerosInA7zFileAreNotTakenForLZMA` and `TestA7zFileThatIsCutShortIsRefusedOnlyIfItNeedsALargerWindow`.
