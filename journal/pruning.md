# Pruning a provider's store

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
