# Pruning could leave an item only a copy that was no longer listed

- **Found by** a review of the project's own notes, by a model.
- **Showed:** a run began, and the archive then listed that provider's copy again and released the other. The run read the other, and deleted the listed one.
- **Cause:** the last check reused the auditors' answers for 10 seconds, so they could be from before the copy was set aside.
- **Fix:** the auditors are asked again once the copy is aside. A change that they get later cannot rest on that copy, since the archive verifies a copy before it releases another. The order by which it does so also renews the copy, which covers a change that is signed and not yet sent. Wrong bytes from the other holder are now reported.
- **Cost:** a survey of the auditors for each deleted copy, where there was at most one in 10 seconds.
- **Test:** `TestACopyThatIsListedAgainDuringARunStays`.
