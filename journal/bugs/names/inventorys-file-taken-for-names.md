# A file from an inventory was taken for the archive's names

**Problem.** One file in 67 million has the ID and size of a head. In an independent test of the operator's tools, by a model, an inventory listed one. While its holder was off, `restore`, `place`, `drop` and `recover` failed, and advised dropping it.
In an archive without names, `recover` failed even with the holder up.

**Cause.** The manifests of earlier releases have no marker, so every such item counted as names until it had been read. And `recover` took an item that the current key does not open for a wrong key.

**Fix.** If the item cannot be read, the chain decides. It is a file if it arrived in a change that is marked as an inventory's, or with more items than a head of its size can have parts: each manifest had a change of its own.
With the current key, `recover` only warns of an item that it does not open.

**What remains.** Only reading tells a manifest from such a file in an earlier release's inventory of fewer rows than that, 12 for 677 bytes. The message now says that it may be a file.

**Test.** `TestAnInventorysFileThatLooksLikeAHeadIsNotTakenForNames`.
