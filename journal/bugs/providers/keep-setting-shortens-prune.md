# A setting for history shortened what `prune` keeps

- **Found by** a reading of the code, by a model.
- **Showed:** `AUDITMESH_KEEP=1h`, meant for a mirror on the same machine, cut the 7 days that guard uploads which name no change.
- **Cause:** settings go by a flag's name, and `--keep` has two meanings.
- **Fix:** for `prune`, the environment and the config file can only lengthen it.
- **Not taken:** ignoring the setting, or renaming the flag. Either would cut the time of those who had set a longer one.
- **Cost:** a shorter time must be given as a flag.
- **Test:** `TestASettingForHistoryDoesNotShortenWhatPruneKeeps`.
