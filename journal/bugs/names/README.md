# Journal: bugs/names

<!-- Written by `go test ./journal -update`. -->

- [An older snapshot stood in for a newer one](an-older-snapshot-stood-in-for-a-newer.md)
- [Another disk at a mount point was taken for the deletion of all its files](another-disk-marks-files-deleted.md)
- [A different `drop` with the same text hid that the first did not stand](another-drop-clears-the-note.md)
- [`recover` could neither open nor mend a damaged catalog](archive-live-backup.md)
- [`recover` confirmed a backup from before `found --anew`, and left it on the dead mesh](backup-before-anew.md)
- [A backup that was to bring back lost names lost them too](backup-loses-its-names.md)
- [A backup mended only the newest snapshot, and undid joined drops](backup-mends-older-snapshots.md)
- [A restored folder undid a later request](backup-repeats-request.md)
- [A backup of a lost head was stuck if a pack had ever been given up](backup-stuck-after-second-loss.md)
- [An unmounted bind mount marked every file as deleted](bind-mount-marked-all-deleted.md)
- [A damaged line of an old manifest became a name](damaged-line-of-an-old-manifest.md)
- [With `..` after a link, `get -o` replaced another file and `provider hash` published another folder](dotdot-through-link.md)
- [An import's time and memory grew with the snapshots times the hour's edits](drafts-had-the-whole-history.md)
- [`drop PATH` on an old manifest destroyed an item that had another name in the mesh](drop-after-partial-recover.md)
- [`drop` went by the names that were left after a loss](drop-among-lost-names.md)
- [`drop ../x` dropped another file, in a folder entered through a link](drop-dotdot.md)
- [A file whose item was dropped during its import was never stored](drop-during-import.md)
- [`drop PATH` gave up an item that an inventory had listed](drop-takes-inventory-item.md)
- [`place` brought back dropped names, and `restore` then failed](drop-undone.md)
- [The daemon served bytes that were never hashed, and a named pipe hung its disk](edited-leak.md)
- [`import` said nothing when a file displaced all the names under a folder](file-hides-folder.md)
- [`archive files` exited with 0 while names were lost](files-hides-lost-names.md)
- [A backup of the first release brought back a dropped path](first-backup-undoes-drop.md)
- [Where a folder became a link, the manifest kept both as current](folder-and-link-both-current.md)
- [A folder that became a link](folder-becomes-link.md)
- [After a head was given up whole, `restore` gave the snapshot before and exited with 0](given-up-head-leaves-no-doubt.md)
- [After a lost pack was given up, `restore` gave part of a folder and exited with 0](given-up-names-leave-no-trace.md)
- [Hard links came back apart if their device was renumbered between two imports](hard-links-after-reboot.md)
- [Hard links that two releases imported came back as separate files](hard-links-split-at-upgrade.md)
- [Hard links that were imported on different days came back as separate files](hard-links-split.md)
- [`provider hash .` overwrote the owner's own `inventory.csv`](hash-own-inventory.md)
- [After a clock was put back, `place` undid a newer import and never uploaded it](import-clock-back.md)
- [After starting again, a new import lost to older names](import-loses-after-starting-again.md)
- [`import` and `place` accepted a file that an inventory had given a wrong size](import-other-size.md)
- [While the auditors were silent, `import` stored no names and blamed the providers](import-silent-auditors.md)
- [`import` listed a file as empty if its mount stated a size of 0](import-stops-at-stated-size.md)
- [After a loss of names, an import vouched for folders that it could not see](import-vouches-for-deleted.md)
- [After an interrupted import, `restore` gave a folder that never existed](interrupted-import-spoils-restore.md)
- [An inventory that was cut off inside its last size was imported](inventory-cut-short.md)
- [`drop PATH` gave up an inventory's item whose mark was never made, or was lost](inventory-mark-in-the-names.md)
- [After `recover`, `drop PATH` gave up an item that an inventory had listed](inventory-mark-not-stored.md)
- [Inventories were imported with rows missing, or with wrong hashes or sizes](inventory-misread.md)
- [An inventory's rows above its header were dropped](inventory-rows-above-header.md)
- [A provider's inventory rewrote the archive's settings](inventory-writes-settings.md)
- [A file from an inventory was taken for the archive's names](inventorys-file-taken-for-names.md)
- [When two folders' histories were joined, an older import could win](joined-histories-pick-the-older-import.md)
- [Of two sizes in a line of JSON, the last was taken](json-inventory-with-two-sizes.md)
- [`prune` deleted an item that was dropped and then uploaded again](known2-dropped-again.md)
- [A link and what was imported through it displaced each other, and `publish` exposed the target](link-imported-by-its-own-path.md)
- [A locked fscrypt folder had all its files marked as deleted](locked-folder-marked-all-deleted.md)
- [A folder's number of copies was lost with a head, and no backup brought it back](lost-head-forgets-folder-copies.md)
- [`place` reused a part of the names that had no copy left, and then no name could be recovered](lost-names-part.md)
- [A lost pack blocked the folders beside its own](lost-pack-blocked-its-neighbours.md)
- [One lost pack of the names held back all the others, and giving it up forgot every snapshot](lost-pack-of-names.md)
- [Giving up a lost pack published files that had been taken back](lost-pack-revives-a-draft.md)
- [`restore --at` gave another snapshot for one that was lost](lost-snapshot-has-a-stand-in.md)
- [A folder of the second version that was copied at the upgrade had a dropped file uploaded again](moved-folder-undoes-drop.md)
- [`place --copies 1` cut all the archive's names to one copy](names-lose-copies.md)
- [With only stock servers, the names were lost with the archive's folder](names-with-only-stock-servers.md)
- [`place` skipped files that `archive files` lists](names-without-items.md)
- [One import by the new program stopped the repairs of the last release's service](new-head-stopped-the-old-service.md)
- [A wrong import could not be taken back while names were unread](no-take-back-while-names-unread.md)
- [No message said how to get rid of the packs of a lost head](packs-of-a-lost-head.md)
- [The page's command showed another provider's pay](page-names-another.md)
- [`place` destroyed stored names that it could not read](place-breaks-unread-names.md)
- [Private names were not judged while the public DNS was lost](private-names-need-public-dns.md)
- [`recover` could not mend a folder that had signed a large rival](recover-after-rival.md)
- [`recover` on a backup kept the backup's modes and kinds, and the next `place` stored them](recover-backup.md)
- [`recover` failed for good on three kinds of folder](recover-cannot-open-folder.md)
- [`recover` did not mend a damaged manifest](recover-cut-manifest.md)
- [`recover` kept damaged lines that still decode](recover-keeps-misplaced-lines.md)
- [`recover` lost an unsent change in silence if its file was missing](recover-misses-unsent.md)
- [`recover` took over another archive's folder of the same name](recover-other-mesh.md)
- [After `recover`, `place` listed a dropped file again](recover-place-undoes-drop.md)
- [`recover` lacked names imported since the last `place`, and had those dropped since](recover-stale-names.md)
- [A recovered folder guessed the number of copies](recovered-folder-guesses-copies.md)
- [A killed `publish`, run again beside another folder, confirmed names that were never published](repeated-publish-is-lost.md)
- [Restoring in place changed the modes of what was there](restore-alters-modes.md)
- [`restore` failed if another command signed a large change as it began](restore-beside-change.md)
- [A second `restore` failed on files that the first had made](restore-cannot-read-its-own.md)
- [The daemon confirmed a file that it had never verified](restore-confirms-stub.md)
- [`restore` gave a folder that never existed, or nothing](restore-is-not-the-import.md)
- [`restore` of a deleted folder mixed old files into a newer subfolder](restore-mixes-deleted-folder.md)
- [Restore mixed two folders whose names differ only in case](restore-mixes-folders-by-case.md)
- [`restore` dropped the sticky bit, widened a file with an ACL, and wrapped far dates](restore-modes-and-times.md)
- [`restore` overwrote files without `--overwrite`](restore-over-new-file.md)
- [`restore` gave a truncated file if an unfinished read of it had been imported](restore-part-file.md)
- [A restore in place opened files to more users](restore-reopens-files.md)
- [A file that was saved during a restore was destroyed](restore-replaces-saved-file.md)
- [On Windows, a restore could mix a folder with the one whose short name it has](restore-short-names.md)
- [`restore` and `repair` lost files to their own parallel reads on a slow line or a rate-limited holder](restore-slow-line.md)
- [`restore` changed, merged and split hard links](restore-through-hard-link.md)
- [`restore --overwrite` put old files over the newest, through a link](restore-through-link.md)
- [An import that was set aside lost each file whose bytes had ever been dropped](rival-import-loses-dropped-bytes.md)
- [Rival chains that too few seals named froze adoption](rivals-that-no-seal-names.md)
- [An import published what the second release had dropped](second-releases-drops-came-back.md)
- [Files came back after a pipe, socket or key had taken their name](skipped-name-revives-files.md)
- [A snapshot made under a clock that was behind stood for every date since](snapshot-under-wrong-clock.md)
- [`import` refused an sshfs share that was only remounted](sshfs-inodes.md)
- [Starting again from a backup published dropped files](starting-again-undoes-drops.md)
- [Taking back an interrupted import made its files public](taken-back-import-is-listed.md)
- [`drop PATH` gave up an item that an inventory of the first three releases had listed](unmarked-inventory.md)
- [Names that could not be read counted as no names](unread-names-counted-as-none.md)
- [A folder that the second version had imported kept its old files once it became a link](upgraded-folder-becomes-link.md)
- [After an upgrade from the first version, `restore` left out the newest files in silence](v1-kind-change.md)
- [Manifests of version 2: a dropped name came back, and a folder outlived its link](version-2-drops-and-links.md)
