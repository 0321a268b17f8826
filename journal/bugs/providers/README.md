# Journal: bugs/providers

<!-- Written by `go test ./journal -update`. -->

- [`accept-loss` also unlinked a disk that was only unmounted](accept-loss-other-disk.md)
- [`accept-loss` did not bring a provider back, under sudo or for a bucket](accept-loss-sudo.md)
- [Auditors carried an admission that nothing confirmed](admission-unconfirmed.md)
- [One provider kept all others' admissions out](admissions-crowded-out.md)
- [Most commands ignored signals while a stream was blocked](blocked-streams.md)
- [A daemon neither listened nor logged while its bucket hung](bucket-hangs-at-start.md)
- [An S3 error inside a 200 cut an inventory short](bucket-listing.md)
- [A bucket's copies were admitted lost on a maintenance page, an ignored range or a missing length](bucket-maintenance.md)
- [An upload to a bucket was confirmed on any status 200](bucket-put-lost.md)
- [A stalled body from a bucket hung `provider hash`](bucket-stall.md)
- [A damaged object in a bucket passed for replaced](bucket-unreplaced-copy.md)
- [One reader's bursts of small files failed a provider on a thin line](bursts-fill-a-thin-line.md)
- [A volunteer that had left could not join again in the same folder](could-not-join-after-leaving.md)
- [A crash while the names were being stored left uploads that were never pruned](crash-leaves-uploads.md)
- [A clock that had been wrong reset the monthly limit, and barred requests](daemon-clock-was-wrong.md)
- [A daemon deleted the rate of trials that the archive had set](daemon-deletes-trial-rate.md)
- [A daemon forgot takedowns](daemon-forgot-takedowns.md)
- [A daemon overturned the operator's edit of its payee](daemon-overturned-a-payee.md)
- [After `archive done`, a daemon admitted no loss among those copies](done-never-admitted.md)
- [Deleting a duplicate got an untouched hashed file admitted lost](duplicate-loses-hashed-copy.md)
- [Duplicates on absent disks were lost, unlinked or awaited for ever](duplicates-on-absent-disks.md)
- [Auditors dropped the admissions of daemons that had not been upgraded](earlier-daemons-admissions-dropped.md)
- [A dead provider with no copy left stayed listed as answering](emptied-provider-answering.md)
- [A bucket refused the empty file](empty-file-had-no-length.md)
- [An empty volume was taken for the deletion of all its files](empty-volume.md)
- [A firewall at most auditors failed good providers undisputed](firewall-admits-only-peers.md)
- [A forgotten daemon could still get intact copies marked lost](forgotten-daemons-admission.md)
- [With a full or read-only store, the daemon stopped following the mesh](full-disk-charter.md)
- [An auditor exited at its start if its disk had filled just after a verdict's head was written](full-disk-exit.md)
- [A granted request vanished, and the daemon never asked again](granted-requests-vanished.md)
- [`hash --copy` left a damaged copy of the right size](hash-copy-same-size.md)
- [`provider hash` listed an item whose stored upload was damaged](hash-keeps-damaged-upload.md)
- [`provider hash` never searched again what an earlier search had missed](hash-kept-a-missed-secret.md)
- [`hash` left links to private files](hash-links-private-files.md)
- [`provider hash` exited 0 before its links were on disk](hash-power-cut.md)
- [`hash films --bucket` also published `films-private/`](hash-takes-sibling-prefix.md)
- [A health check wrote to the store after the daemon was closed](health-check-outlives-daemon.md)
- [A hung disk's copies were marked lost](hung-disk-marked-lost.md)
- [The archive admitted a provider whose name had only IPv6](ipv6-only-name-admitted.md)
- [A job could read a shard that a takedown had closed](jobs-read-closed-shards.md)
- [A setting for history shortened what `prune` keeps](keep-setting-shortens-prune.md)
- [Another mesh could prune the copies of a daemon with no key](keyless-daemon-unrecorded.md)
- [Late verdicts shortened the wait of `provider prune`](late-verdicts-shortened-the-keep-time.md)
- [`leave --cancel` was refused too early](leave-cannot-be-cancelled.md)
- [One move barred a provider from taking a leaver's copies](leaver-barred-by-move.md)
- [A leaver was told to delete a store that another name still needed](leaver-deletes-shared-store.md)
- [A leaver's unproven row loses its flag, and then its held pay](leaver-loses-its-flag.md)
- [A closed shard was served to everybody once its sender had asked for it](lent-shard-served-strangers.md)
- [Downloads without losses kept new ones from starting](lossless-downloads-starve-new-ones.md)
- [One reader's lossy line slowed all other readers](lossy-reader-slows-all.md)
- [One lost read overloaded a thin line](lost-read-overloads-thin-line.md)
- [A lost store was explained by a lack of reports](lost-store-explained.md)
- [After one admission missed a verdict, owning up no longer saved a provider](missed-admission-ignored.md)
- [Data that had moved to another disk was never admitted lost](moved-data-never-lost.md)
- [A duplicate's folder that was moved passes for deleted](moved-duplicate-passes-for-deleted.md)
- [A killed daemon left the parts of an upload in its bucket](multipart-after-kill.md)
- [On a network folder, dropping an old verdict counted as a failed disk](network-folder-prune.md)
- [Files dropped under the first release were listed again after the upgrade](old-drop-breaks-restore.md)
- [An outage of the auditors made a fast line count as thin](outage-makes-line-thin.md)
- [The daemon's page gave commands that failed, named no copies, and wiped its form](page-advice-failed-as-printed.md)
- [`import` took another disk for the first, by one file or one path](part-vouches-for-disk.md)
- [Reads for bulletins met missing copies, and forgot them](patrol-forgot-missing-copies.md)
- [`place`, run again after a kill, never delivered its change](place-again-sends-nothing.md)
- [A pool behind a share had its copies admitted as lost](pool-behind-share.md)
- [A Windows pool admitted copies on a missing disk](pool-called-ntfs.md)
- [A pool with one disk unmounted had its copies admitted as lost](pool-member-admitted.md)
- [The archive gave up on sound idle providers over a thin line](probe-on-thin-line.md)
- [A daemon whose clock was an epoch slow could not own up, and was failed](provider-clock-never-admits.md)
- [Downloads used up a daemon's descriptors, and it failed](provider-few-descriptors.md)
- [A provider's tools took what a store states for what it does](provider-trusts-its-store.md)
- [`prune` deleted what `provider hash` had just listed](prune-after-hash.md)
- [A late verdict shortened the keep time](prune-early-after-late-verdict.md)
- [Pruning deleted another mesh's or another provider's copies](prune-foreign-copies.md)
- [Pruning could leave an item only a copy that was no longer listed](prune-leaves-unlisted-copy.md)
- [`prune` deleted the only copies of a second archive that shared the folder](prune-second-archive.md)
- [`prune` deleted a last copy because a cache answered for the other holder](prune-trusts-cache.md)
- [The daemon deleted last copies that nginx still had open](prune-trusts-open-file.md)
- [`prune` deleted copies that a change on its way had listed](prune-undone-drop.md)
- [A reboot of the new machine let a forgotten daemon list itself again](reboot-lets-old-daemon-back.md)
- [A provider that was listed again was told to delete its store](relisted-provider-told-to-delete.md)
- [A report of damage was dropped while its provider was off](report-dropped-while-provider-is-off.md)
- [`add`, `remove` and `drop`, run again after a kill, hid their unsent change](rerun-leaves-unsent.md)
- [A restarted daemon disowned its own admission](restart-disowns-admission.md)
- [A restore that skipped unchanged files and kept no times went unnoticed](restore-by-checksum.md)
- [A restore that skipped the stamp gave an epoch two roots](restore-skips-the-stamp.md)
- [A provider's retired key and one liar marked all its copies lost](retired-key-admits.md)
- [A takedown missed stripes that were retired before the archive started again](retired-shards-outlived-a-new-start.md)
- [A provider that came back got no reads for 15 hours](returning-provider-ranks-last.md)
- [A second leave told a volunteer to delete its only copies](second-leave-says-delete.md)
- [Restores of small files, and floods of short reads, failed a provider](short-reads-fill-the-line.md)
- [A member started without its disk](started-without-its-disk.md)
- [The daemon wrote its state to a disk that was not its own](state-on-another-disk.md)
- [A store on two disks took no copies on the second, and freed none](store-on-two-disks.md)
- [Uploads failed if `v1/items` or `v1/trees` was another file system](store-on-two-file-systems.md)
- [A stray item, or an empty disk, passed for a disk inside the store](stray-item-proves-disk.md)
- [Disks that swapped places inside the store had their copies admitted lost](swapped-fans-lost.md)
- [A takedown missed the shards of a killed `place`](takedown-missed-unlisted-shards.md)
- [A tree file with a wrong first byte was never built again](tree-first-byte.md)
- [Trials overloaded very thin lines](trials-overload-thin-lines.md)
- [A daemon did not own up when reads found its copies cut short](truncated-not-admitted.md)
- [A bare mount point passed for the store, so confirmed uploads vanished and intact copies were admitted lost](unmount-in-upload.md)
- [The copies on an unmounted or swapped disk were admitted lost](unmounted-admitted.md)
- [Copies on an unmounted disk inside `v1/items` were admitted lost](unmounted-fan-lost.md)
- [Heads that could not be read for a moment cost kept verdicts their catalog](unread-heads-prune-catalog.md)
- [A copy with an unreadable block kept passing](unreadable-block.md)
- [Downloads failed a provider on Windows, or behind a proxy](unseen-line.md)
- [With one liar, a provider that had deleted most of its copies passed for good](void-admission-hides-loss.md)
- [Auditors that waited for the archive's word served no verdict](waiting-auditors-serve-nothing.md)
- [The webhook never told of a failure that ended while its server was down](webhook-drops-failure.md)
- [The webhook said "ok" about a provider that was down](webhook-said-ok-while-down.md)
- [A whole copy stayed lost at a daemon that does not withdraw](whole-copy-stays-lost-at-daemon.md)
