# A provider's inventory rewrote the archive's settings

**Problem.** In an independent test of the operator's tools, by a model, three crafted rows passed `inventory --provider`. They lowered the number of copies to 1 and emptied the other providers, so all files ended up only at the sender.

**Cause.** Settings are entries of the catalog. `inventory` refused the IDs of markers and pointers, and not those of settings, and an entry with a holder still counted as a setting.

**Fix.** `inventory` and `assign` refuse every ID that is kept for settings, and the note of a rotation. `inventory` also refuses an ID that a marker would take for its head. An entry with a holder is no setting, so the archive ignores those that were forged earlier.

**Tests.** `TestAnInventoryTouchesNoEntryThatIsNotAFile` and `TestASettingThatAnEarlierInventoryForgedIsIgnored`.
