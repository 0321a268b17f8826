# Takedown

**Problem.** After `archive drop`, a trial found all four holders still serving the file to `curl`, and they keep it for a week or more. An earlier version stayed on the gateway. A working key can undo a drop, and a thief's drop looks like the operator's, so a daemon cannot act on one at once. The bindings of published paths gave the 410 and nothing else.

## How a daemon learns of it

| design | cost | |
|---|---|---|
| Refuse whatever the catalog has dropped | none | A stolen key could then take the archive off the air, and the week for an undo would be one of outage. |
| A record for each item, which daemons list | one proof for each withdrawn item, each epoch | grows for ever |
| The same, asked about only for stored copies that are not placed | one proof for each released copy, each epoch | needs a listing of the store, which a bucket charges for |
| **Numbered notices** | one proof an epoch, and one for each 45 IDs once | a new daemon reads them all |

The record for each item is there too. With it an auditor refuses a change that lists the item again, for one look-up an item, and only once some notice exists. These costs are calculated.

## When it stops serving

The first plan was to refuse every read at the next verdict. But that verdict's change takes force two epochs later, and auditors challenge the copy until then, so honest holders would have failed. A statement of copies that are not served would avoid that, but only daemons whose statement arrives in time are safe. So reads that are too long to be challenges end at once, and the others when an epoch has been audited without the copy. For those two epochs a patient reader can still fetch the file in short reads.

Old shards close one verdict later than whole copies. Auditors re-run jobs by the catalog that is in force, so the stripe's other items must stay readable by the old layout until then.

## When the old stripe goes

| design | the bytes are served for | trouble |
|---|---|---|
| Wait until the new stripe has settled | a day or more | too slow for a court's order |
| Keep it listed, and have daemons refuse it | two epochs | Rebuilds and inspections would read it, and blame honest holders. Challenges would go on for the day. |
| **Retire it once the new one is read back and its holders pass** | two epochs | The other items are then as safe as a new deposit, and no safer. |

This is the one exception to the test that stripes must pass before anything goes for them. It applies only to a stripe whose shards the root has named, so no working key can bring it about.

## What a test under faults found

| fault | change |
|---|---|
| A killed run left the root's change unsent, and a service in another folder signed first. The names' draft was signed again, the record was not, and the item stayed listed in silence. | The command repeats until the record stands. The items go with the names too, and a note fails later commands. |
| An undo brought the names back, since a working key had removed them. | It leaves withdrawn items out. |
| Shards of a stripe that was begun and never listed were in no notice. | The folder's own are. Another folder's remain a limit. |
| Any key that may store could make another file's bytes an earlier version of a path, and so have the root destroy them. | That needs `--all-twins`. |

## The service's key

Repacking needed the right to drop, which the service's key lacks, so short stripes and dropped bytes stayed until a person ran `repair`. Three designs were weighed, and the last was built.

| the service may | trouble |
|---|---|
| write new stripes, and leave the old to a person | Rent doubles for every join until somebody comes. |
| release the old shards' holders too | Daemons prune a shard only once it is dropped, so the room is never freed. |
| **delete a stripe, and drop its shards in the same change** | A thief can do so too. |

Auditors cannot tell a needless stripe from a needed one, since a thief can list false layouts first. So this right is guarded as the main key's drops are: the alert fires, daemons keep the shards for a week, and `undo` lists them again. It drops no file and takes no name.
