# `prune` deleted copies that a change on its way had listed

- **Found by** an independent search for losses, by a model.
- **Showed:** a drop was undone with an inventory, all auditors took the change, and `prune` ran before the next verdict: 10 of 10 items were on no disk. It likewise deleted assigned copies with old times, fresh uploads with `--keep 0s`, a copy that had been listed again (which left the only one unlisted), and items that were listed again during a long run.
- **Cause:** it went by the last verdict's catalog. For up to an epoch, or for as long as changes were held up, only a file's time guarded it.
- **Fix:** `remote.Pending` reads on from the verdict's version until a quorum of auditors holds nothing later, and an item that any of those changes edits is kept. A run asks again before each deletion, if the last answer is 10 s old. Pending changes are checked against the archive's key and their hash, and are not stored, since a rival may displace them.
- **Cost:** `prune` needs a quorum of the auditors, where a mirror was enough, and sends each a request at most every 10 s. A change that lists a copy in the 10 s around its deletion, or after it, still lists a copy that is gone; the copy that was read in its place then stays on its disk.
- **Test:** `TestAChangeThatNoVerdictHasYetKeepsACopy`, `TestNothingIsReleasedUnlessAQuorumSaysThatNoChangeIsComing`.
- **Options that lost:** refusing to prune while any change is pending would stop it for as long as parameters are scheduled.
