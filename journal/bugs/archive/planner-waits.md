# Four waits of the planner

All four were admitted in earlier entries, and listed by a model that read the journal.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a killed `place`, the next found no room. | Unlisted uploads fill their providers, and a new verdict or change made the next run choose others. | Each round logs the copies that it begins, until it has signed them. A later run keeps their room for the same items, and chooses those providers first. | `TestARunAfterAKilledPlaceUsesItsUploadsThoughTheChoicesDiffer` |
| A paused `place` kept the service from uploading new items. | A paused process keeps its lock. | `place` also sets the lock's time every 10 s. The service ignores a lock that is a minute old. | `TestTheServiceUploadsWhatAPausedPlaceHasLeft` |
| Unread names kept a folder at the archive's number of copies. | The numbers that had been read were discarded. | Adding a copy needs no proof, so it goes by those. | `TestUnreadNamesKeepNoFolderShortOfItsCopies` |
| A provider that returned from retirement got no first copies. | It looked like one that a move had emptied. | The catalog records the change that brought it back. It counts as new until its next release. | `TestAProviderThatReturnsFromRetirementGetsItsFirstCopiesOnce` |

Asking providers for their unlisted uploads was not built. It takes one request for each item and provider, or a new listing that old daemons lack.

**Cost.** One write of 38 bytes for each copy, with no sync.

**Left.**

- The log is in the archive's folder, so another folder does not see it, and a power cut can lose its end.
- While names are unread, nothing is released, and that is now reported. The unread names may give any folder any number, so no count of copies is known to be enough. A setting in the catalog could carry the highest number, but a folder of an earlier release would not write it.
- Two runs of `place` still repeat each other's uploads. Making the second wait would hold up a small import for days, behind a large one.
