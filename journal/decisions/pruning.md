# Pruning a provider's store

> A provider deletes a copy only once it is released, and after reading the item from another holder.

The daemon now prunes by itself, and from proofs: see [unattended-pruning.md](unattended-pruning.md). The argument about the last copy stands.

"Delete what the catalog does not list" loses data: an upload comes before the change that lists it, data hashed in place
comes before its inventory, and a mistyped name lists nothing. So `provider prune` wants evidence. Some version of the
catalog placed the item here, the release is in force, another holder was audited for it and passes, and the key is this
provider's. A lock on the store orders a deletion against an upload of the same item.

The first version also waited until no version that scoring can read held the copy. Its test never saw anything released:
those are the last three versions, however old, so a quiet catalog would have kept a copy for ever.

Two providers can share one folder. After a move from one to the other, the second was the "other holder that passes", and pruning
the first would have deleted the second's copy. The docs only warned of it. A lock held by each daemon would miss one that is stopped, so a daemon
now leaves an empty file for its key and one for its mesh, and `prune` refuses a folder that has any other.

"Audited for it" was first read from the epoch's own version. After a late verdict auditors keep to an older one, and an unverified
provider keeps its standing with no reports at all. Either way a test moved an item's only copy and saw it released with nobody having
asked the new holder. `prune` now reads the version that most auditors followed, and wants a verified row.

Buckets are refused, and the message says why. S3 has no lock to order a deletion against an upload, and a conditional delete
would not help: the same item uploaded again usually has the same ETag.

## The last copy

All that evidence was about the past, and it was not enough. Ten items had been moved from p0 to p1. The archive listed p0's old files again and
released p1's. p0 pruned under the verdict before that change, trusting p1. p1 pruned three verdicts later, trusting p0, which passed because
its ten missing copies among a thousand had not been drawn. Half of the items ended on no disk, with no fault anywhere.

| option | verdict |
|---|---|
| wait more epochs, or want the copy itself to have been drawn | A drawn copy can be deleted a second later. Any rule that reads only verdicts has a window. |
| let only the provider with the higher ID delete | It ends the symmetry between two, but the lower one's copy may be missing for another reason. |
| the archive signs a permit for each deletion | Its key may be offline, and its knowledge is as old as a provider's. |
| read the other copy, then delete | Two providers can each read the other's, and both delete. |
| set the copy aside, read the other, then delete | chosen |

The last is Dekker's flag: show that you are leaving before you look at who stays. Of the copies that were deleted, the one set aside last saw
a copy in service after that, which therefore was never deleted. The argument needs no catalog, verdict or clock. It also covers two providers
in one folder, and one that only forwards to the other, since the copy is gone from both while the read is made. It needs the other holder to
serve from its store and [not from a cache](../bugs/providers/prune-trusts-cache.md), and assumes that it prunes this way too.

`TestNoOrderOfPrunesUploadsAndCrashesDeletesTheLastCopy` lets three real daemons prune at random, trust anyone, and crash between any two steps.
With the read moved before the setting aside, it loses an item on its seventh seed.

The price is one download of each deleted copy, which is what moving it cost. A sample of the other copy would be cheaper, and would trade an
intact copy for one that is damaged elsewhere.

With that argument, "the catalog once placed it here" protects nothing, so uploads that a crash left unlisted are now freed too. An item that no
catalog lists is deleted only if some change dropped it. The verdict's conditions stay, to spare downloads and to keep a copy while its
successor's provider fails.

What remains: the copy that survives may be one that the catalog no longer lists. The mesh then finds the listed one lost, and the archive must
list the survivor again with an inventory. That was [closed later](../bugs/providers/prune-leaves-unlisted-copy.md).
