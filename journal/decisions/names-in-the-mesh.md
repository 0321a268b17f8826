# Keeping the names in the mesh

> The manifest is stored as encrypted items, which the key and the genesis can find.

Superseded by [snapshots.md](snapshots.md).

## The problem

Names were only in `manifest.jsonl`, on one machine, and the documented way to rebuild it was to import the original files again. Whoever
needs a restore has lost those. The aim: the archive's key and the genesis get everything back, also after a rotation of the key.

Storing the manifest is easy: it is bytes, and the mesh stores, audits and repairs bytes. The hard parts are finding it, since the catalog
has only hashes and sizes, and rotation.

## Finding it

| option | cost | why not |
|---|---|---|
| a field in the charter or a change's header | a new version of a format that every auditor checks | the feature would wait for a quorum to upgrade |
| a made-up client or retired provider whose record holds the ID | none | shows in rosters, verdicts and exports |
| items with no holders, whose IDs come from the key and whose sizes spell the ID | six entries, for good | only helps a reader without the catalog, and recovery fetches the catalog anyway |
| **a head that marks itself**: 16 bits of its ID, and its size modulo 1,024 | 65,000 hashes of the head, on average; a scan of the catalog | chosen |

Among 12 million items, 0.2 others look like a head, and each costs one download to rule out. The mark does not depend on the key, so a
wrong key can be told from a mesh that holds no names.

## Parts

One sealed file would be uploaded whole, three times, after each import: an estimated 3 GB of text for 12 million files. So the text is cut where a
line's checksum says, and a part's key comes from its own hash. Unchanged text gives the same item, which is already placed. Each key then seals one
text, so a plain AEAD call is enough, with no streaming mode of our own. An observer learns how many parts changed, and their compressed sizes.

## Rotation

The first plan was to upload a head for the new key just before signing the rotation. It fails when it matters. A rotation after a theft
must not wait for providers, an offline key cannot upload at all, and the documented `rotate-key && mv` destroys the old key. Uploading
afterwards is no better, since providers refuse the new key for two epochs or more.

So the link is in the change itself. A 16-byte key and a 16-byte tag are exactly one item ID, and an item with no holders costs nothing. The note
leads only backwards. The next `place` seals everything under the new key, and drops the notes with the old parts. The price is that the manifest key has 128 bits, and
that `place` and `repair` must know a note from an item.

## Not losing names to the feature

A folder with an empty or old manifest would replace the mesh's good one. So a stored manifest is dropped only after it has been merged into the
local one, in the change that lists its successor, and only if that has as many copies. The first version remembered merges in a file and noticed only a
missing manifest; an older one copied over it would have lost names. The record now holds only for the manifest's exact stamp.

Merging is a union, so a name that was dropped after the last `place` comes back on recovery. `restore` then reports that its item is not in the catalog.

## Earlier versions

An import never removes a name. Dropping a version that never got a copy was tempting, since it made every later `place` fail. But a `place` in
another process may have uploaded it and not yet signed. So it stays, and `place` counts it apart from failures.
