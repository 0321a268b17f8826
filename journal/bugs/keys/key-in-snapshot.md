# Importing a snapshot or a copy of the archive's folder published its secret key

*Superseded by [bug-key-in-backup](key-in-backup.md).*

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** `import` of a copy of a folder that held `archive/`, and then `place`, exited with 0. A client with no key could `get` the archive's key.

**Cause.** `import` knew the key only by its device and inode, which a copy or snapshot does not share. It knew no other party's key at all.

**Fix.** `keys.HoldsSecret` knows a key file of any role by its contents. `import` skips such a file and says so. `place` and `repair` refuse to upload one that an
earlier release listed, since they check a file through the same function. A key inside a file of over 64 KiB, or a compressed one, is not found.

**Cost.** A file of up to 64 KiB is read twice, the second time from the page cache.

**Tests.** `TestASecretKeyIsKnownByItsContents`, `TestNoSecretKeyIsImportedOrUploaded`.
