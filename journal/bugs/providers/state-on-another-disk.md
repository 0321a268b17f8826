# The daemon wrote its state to a disk that was not its own

- **Found by** the project's tests under Wine, and on Linux by an independent test, by a model.
- **Showed:** `v1/state` appeared on another disk under the store's drive letter, or in a bare mount point.
- **Cause:** only uploads checked the store's identity. The verdict's record, the folders made at a start, putting copies back, and a member's requests all went by path.
- **Fix:** a folder knows which identity to expect, and `CheckOwn` comes before those writes. A member's folder checks its key file. The latest verdict stays in memory meanwhile.
- **Cost:** two small reads for each write. At its start the daemon still makes the folder that `--dir` names, empty, since `accept-loss` needs it after a wipe.
- **Test:** `TestADaemonWritesNothingToADiskInItsStoresPlace`, `TestTheDaemonWritesNothingToAnotherDiskUnderItsDriveLetter`, `TestAnotherMembersRequestsAreLeftAloneWhenItsDiskTakesTheFoldersPlace`.
- **Options that lost:** keeping the verdict's record outside the store loses it when the disk moves to another machine, and with it the present auditors' addresses.
