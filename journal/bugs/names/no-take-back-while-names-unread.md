# A wrong import could not be taken back while names were unread

**Found by** an independent test of the operator's tools, by a model. `drop --recursive` of an interrupted import was refused, with the advice to give up the unread names. That listed the import's files, and the service uploaded them.

**Cause.** While names are unread, `drop` takes no path, since an unread name may need the same item. An interrupted import's files have no listed item to lose.

**Fix.** Such a drop takes those files out of the draft, and says so. It still fails, since the unread names may have more under that path.

**Cost.** None.

**Test.** `TestAnImportCanBeTakenBackWhileTheNamesAreUnread`.
