# `import` took another disk for the first, by one file or one path

Both were known issues, from independent tests by a model. The second disk's files were listed, and the first one's marked as deleted.

**A file imported from the second disk** passed as proof that the first was there, since only folders record their disk. The history already says which imports covered only a part of a folder.
Their files now prove nothing while files of an older import are left. That also covers two FAT cards. Ignoring them always would refuse a card whose first files have all been deleted.

**A share** needed only one path in common at its top, and nothing for an inner folder. It now needs one file with its size and time, or all its paths.
So a share whose files are all rewritten daily still passes. An inner folder records its inode, and needs no proof while that is the same, so it may get all new names.

**Cost.** `--assume-deleted` is needed if a share has no file unchanged and one gone, at its top or in a folder that was made anew. Folders on shares are recorded again once. A proof reads the history.

**What remains** is in [limit-shares-that-look-alike](../../limits/shares-that-look-alike.md).

**Tests.** `TestAFileImportedFromAnotherDiskDoesNotVouchForIt`, `TestAFolderImportedFromAnotherCardDoesNotVouchForIt` and `TestTwoNetworkMountsWithAPathInCommonAreToldApart`. They stand in for mounts with folders.
