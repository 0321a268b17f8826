# The upgrade overlooked the reception, and then raised the alarm for a theft

An independent test, by a model, took meshes of two releases through the changelog's steps.

| what was seen | cause | fix | test |
|---|---|---|---|
| No provider could join or change its address afterwards. | An old reception cannot read the new charter, so it never learns the service's key. No step asked it. | It answers `/healthz` with its rules. `archive upgrade` refuses while it is old, and warns if it is silent, since it may have been stopped for the upgrade. | `TestAnOldReceptionHoldsUpTheUpgradeAndASilentOneIsNamed` |
| The service's first change rang the alarm for a drop. | That change dropped the old head of the names, which the conversion had replaced. | The service leaves out the items that the names had replaced before it started, and that no file needs. | `TestDroppingTheNamesOfAnEarlierReleaseRaisesNoWarning` |

Items that are replaced while the service runs still raise the alarm, or a thief could hide a drop by calling an item replaced.
