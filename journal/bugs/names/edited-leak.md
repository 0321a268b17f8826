# The daemon served bytes that were never hashed, and a named pipe hung its disk

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** After `provider hash`, an edited file's new content went to anyone who asked for the old ID, by HTTP and by datagram.
So did a private file that a new link pointed to. Reads of a file that had become a named pipe took all 32 places of its disk.

**Cause.** Three paths sent bytes unverified. A slice included its first wrong node on purpose, so that the reader would see the damage.
Chunk proofs from memory were left to the reader. Downloads skipped what had been verified in the last 10 minutes, going by a stamp taken at
the open, which an edit during the download does not change. Files were opened with a call that waits for a pipe's writer.

**Fix.** Each node is written only once it has verified, and the first wrong one is replaced by filler, so readers still see bad data.
Chunk proofs are verified, and the memory of sound parts is gone. Files are opened without waiting, and anything but a regular file is damage.
Links are still followed: one that leads to the right bytes is harmless, and no others are sent.

**Cost.** By the earlier measurements, verifying is a tenth of a chunk proof's work and a third of a download's. A first download always paid that.
The length of a replaced file could still be read from the answer, until [a later fix](../gateway/replaced-file-length.md).

**Tests.** `TestBytesThatWereNeverHashedAreNeverSent` and `TestWhatIsNoFileIsALostCopyAndHangsNothing`, in `internal/provider`.
