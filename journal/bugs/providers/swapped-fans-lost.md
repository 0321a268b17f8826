# Disks that swapped places inside the store had their copies admitted lost

- **Found by** an independent test of the daemon, by a model.
- **How it showed:** two disks at folders of `v1/items` came up in each other's places, and the daemon admitted their intact copies lost.
- **Cause:** any mount passed for the right one.
- **Fix:** the note of a mount point has the disk's stamp. A disk proves itself by that, or by having an item that belongs in that folder.
- **Cost:** a new, empty disk there needs `accept-loss`. Two disks with no stamps are told apart only by their items, so an empty one still passes for the other.
- **Test:** `TestACopyIsNotLostWhileAnotherDiskIsMountedAtItsFan`.
