# Journal: bugs/keys

<!-- Written by `go test ./journal -update`. -->

- [The search for keys was slow on a stored 7z file, and refused one that was cut short](7z-slow-or-refused.md)
- [The theft alarm missed the release of a last copy](alarm-missed-a-last-copy.md)
- [Importing a backup of the archive's folder published the keys to all its names](backup-opens-the-names.md)
- [A key that an earlier search had missed was not reported](earlier-search-not-repeated.md)
- [`provider hash` published a secret key that lay in the folder](hash-publishes-key.md)
- [After `rotate-key`, other folders could not read names that had not changed](head-refused-after-rotation.md)
- [A secret key inside a tar, gzip or zip file was published](key-in-backup.md)
- [A key passed in base64 after leading zeros](key-in-base64-after-zeros.md)
- [A secret key in base64 or in a Git repository was published](key-in-base64-and-git.md)
- [A secret key in lz4, 7z or xz with the delta filter was published](key-in-lz4-and-7z.md)
- [A key passed in base64 of 70 letters a line, and in .lzma files](key-in-odd-base64-and-lzma.md)
- [Importing a snapshot or a copy of the archive's folder published its secret key](key-in-snapshot.md)
- [A secret key inside a zstd, xz or bzip2 file was published](key-in-xz-zstd-bzip2.md)
- [The key search refused whole files](key-search-refused-whole-files.md)
- [`keys --out PATH` overwrote any `PATH.json`](keys-overwrite-file.md)
- [A table that looked like .lzma headers imported very slowly](lzma-guess-slowed-import.md)
- [The search for keys refuses two kinds of harmless file](packed-files-refused.md)
- [`recover` refused a backup after a new key and a new genesis](recover-after-rotation.md)
- [An auditor that lacked its new key counted as ready, and the next change stopped the mesh](rekey-twice.md)
- [After a change of key, a daemon admitted nothing for an hour](rekeyed-never-admits.md)
- [Relays knew no providers in a mesh founded after a change of key](relay-after-rotation-and-founding.md)
- [After `rotate-key` and a `place` that succeeded, the retired key still read the names](rotate-keeps-old-names.md)
- [After a rotation and a new founding, a store seemed shared](rotated-key-looks-foreign.md)
- [A second undo brought back the first thief's edits](second-undo-restored-a-theft.md)
- [A second undo kept a thief's value that the first had put back](second-undo-trusted-the-first.md)
- [Secrets that the search missed](secrets-that-the-search-missed.md)
- [The service fetched a thief's changes, and the owner could not undo them](service-follows-a-thief.md)
- [The theft alarm missed drops, and rang for upkeep](theft-alarm-missed-and-rang-falsely.md)
- [A theft from before a founding could not be undone](theft-before-a-founding.md)
- [A thief's link still hid a folder after the undo](thiefs-link-hid-a-folder.md)
- [An undo called off scheduled parameters](undo-called-off-a-schedule.md)
- [After an undo on another machine, the robbed folder signed the thief's work again](undo-elsewhere-left-the-thiefs-drafts.md)
- [An undo kept the thief's number of copies](undo-kept-the-thiefs-fields.md)
- [After an undo a folder stayed unpublished, and nothing said so](undo-left-a-folder-unpublished.md)
- [An undo left every copy with the thief](undo-left-copies-with-the-thief.md)
- [An undo lost versions and bytes after honest edits of the names](undo-lost-names-after-honest-edits.md)
- [After an undo, earlier epochs were paid to a later payee](undo-paid-a-later-payee.md)
- [An undo published a path that the archive had dropped](undo-published-a-dropped-path.md)
