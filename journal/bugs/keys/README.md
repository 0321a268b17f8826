# Journal: bugs/keys

<!-- Written by `go test ./journal -update`. -->

- [The search for keys was slow on a stored 7z file, and refused one that was cut short](7z-slow-or-refused.md)
- [Importing a backup of the archive's folder published the keys to all its names](backup-opens-the-names.md)
- [`provider hash` published a secret key that lay in the folder](hash-publishes-key.md)
- [After `rotate-key`, other folders could not read names that had not changed](head-refused-after-rotation.md)
- [A secret key inside a tar, gzip or zip file was published](key-in-backup.md)
- [A secret key in base64 or in a Git repository was published](key-in-base64-and-git.md)
- [A secret key in lz4, 7z or xz with the delta filter was published](key-in-lz4-and-7z.md)
- [Importing a snapshot or a copy of the archive's folder published its secret key](key-in-snapshot.md)
- [A secret key inside a zstd, xz or bzip2 file was published](key-in-xz-zstd-bzip2.md)
- [The key search refused whole files](key-search-refused-whole-files.md)
- [`keys --out PATH` overwrote any `PATH.json`](keys-overwrite-file.md)
- [The search for keys refuses two kinds of harmless file](packed-files-refused.md)
- [`recover` refused a backup after a new key and a new genesis](recover-after-rotation.md)
- [An auditor that lacked its new key counted as ready, and the next change stopped the mesh](rekey-twice.md)
- [After a change of key, a daemon admitted nothing for an hour](rekeyed-never-admits.md)
- [Relays knew no providers in a mesh founded after a change of key](relay-after-rotation-and-founding.md)
- [After `rotate-key` and a `place` that succeeded, the retired key still read the names](rotate-keeps-old-names.md)
- [After a rotation and a new founding, a store seemed shared](rotated-key-looks-foreign.md)
- [The service fetched a thief's changes, and the owner could not undo them](service-follows-a-thief.md)
