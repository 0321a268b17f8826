# A table that looked like .lzma headers imported very slowly

**Found** by an independent test of the search for secrets, by a model. 1.6 MB of rows that begin with the integers 93, 8, N and 0 took over 30 s. It was in no release.

**Cause.** Each 512th byte that passed for a header made the decoder allocate the stated window, up to 128 MiB, before it had decoded a byte.

**Fix.** The first 512 bytes are decoded with a window of 4 KiB. The stated one is allocated only if they give no error, and the stream goes on.
A file of many true streams can still ask for a large window for each, as one of xz can.

**Cost.** The start of a true `.lzma` file is decoded twice.

**Tests.** `TestNoWindowIsAllocatedForWhatOnlyLooksLikeAnLZMAFileOrIsASmallOne` and `TestAKeyIsFoundAtAnyDepthOfAnLZMAFile`.
