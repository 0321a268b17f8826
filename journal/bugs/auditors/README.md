# Journal: bugs/auditors

<!-- Written by `go test ./journal -update`. -->

- [A change that arrived at cutoff kept the epoch's earlier ones from being adopted](adoption-slips.md)
- [A client did not ask again for an announced charter](announced-charter-not-retried.md)
- [Any edit of an item restarted the 7 days of all its copies](any-edit-restarts-probation.md)
- [History had holes: behind a gap of 8 epochs, or after `--keep` was raised again](backfill-stops-at-gap.md)
- [Auditors panicked when a verdict listed a lost copy at a provider that their plan lacked](behind-then-panics.md)
- [Clients stopped asking for bulletins by the clock, whoever had answered](bulletin-rounds.md)
- [A change that could still be replaced was served as immutable](cached-rival.md)
- [A page of the catalog that went bad after its check ended the process](catalog-page-after-check.md)
- [`verify --catalog` and `mirror` deleted other programs' files in `tmp`](catalog-wipes-tmp.md)
- [An auditor dropped or kept back certificates that were on its disk](certificates-had-several-homes.md)
- [Files that changed during `place` made it give up on sound providers](changed-file-strikes-providers.md)
- [A volunteer compared changes of two chains](changes-of-two-chains.md)
- [A flood of alarms or bulletin messages crossed the line at full rate](channel-flood-fills-the-line.md)
- [`provider check` with a mistyped name found no problems](check-mistyped-name.md)
- [After a wrong clock was put right, an auditor audited an old catalog, or never pruned its log](clock-stale-catalog.md)
- [A clock that stepped back, or a daemon listed anew as stock, stopped auditing in silence](clock-step-stops-auditing.md)
- [Clocks that all jumped ahead erased the kept verdicts, and then no verdict was due](clocks-erase-history.md)
- [After a crash, `archive show` hid parameters that the next command would schedule](crash-hides-schedule.md)
- [A deleted overflow file was taken for one that was never written](deleted-overflow-file.md)
- [Commands took their exit code from the wrong roster's quorum](delivered-by-wrong-roster.md)
- [A crash left the draft of a delta behind](draft-of-a-delta-stayed.md)
- [Assigned copies were marked lost at once when their change took force late](due-before-adopted.md)
- [An unset shell variable imported the present folder](empty-argument.md)
- [An auditor with an empty folder followed retired auditors](empty-auditor-follows-retired.md)
- [Founders with empty folders found the mesh again](empty-founders.md)
- [A leaver that held only the empty file stopped every provider's requests](empty-item-stops-requests.md)
- [One faulty auditor upset the search for the end of history](end-of-history.md)
- [Expiry cut the chain that proves the founders' verdicts](expiry-breaks-the-chain.md)
- [A failed read in Go looked like the end of the file](failed-read-is-eof.md)
- [A start that failed halfway removed the sign of a restore](failed-start-unmarks.md)
- [One failed sync stopped a mesh with a bare quorum](failed-sync.md)
- [One failed write stopped an auditor from vouching](failed-write-stopped-vouching.md)
- [A fast clock and an auditor down froze adoption](fast-clock-freezes-adoption.md)
- [An auditor skipped the slots that its fast clock had once run](fast-clock-skips-slots.md)
- [A daemon threw away a slow fetch, and needed room to verify a copy](fetch-loses-progress.md)
- [Short of descriptors, an auditor took intact verdicts for damaged and deleted them](few-descriptors.md)
- [A service that died between two changes left the only copy unlisted](first-of-two-changes-adopted-alone.md)
- [An auditor that knew of its loss sealed without a batch that it had acknowledged](forgotten-acknowledgement.md)
- [Agreement stopped for good after restarts while two input sets were on offer](forgotten-common-value.md)
- [Liars could use a forgotten precommit for a second decision](forgotten-precommit.md)
- [Founders that were restored from an old backup signed the history again](founders-from-a-backup.md)
- [Founders whose latest verdict is damaged sign the history again](founders-sign-again.md)
- [A change of charter in a gap hid a replaced roster's verdicts, and `job results` failed at a handover](gap-hides-tied-history.md)
- [One failed read deleted the head of a handover for good](handover-head-deleted.md)
- [A published head changed after a restart](head-changes.md)
- [A certified head counted as proof only under the founding charter](head-needed-more-files.md)
- [A true head did not reach the restored peers that could check it](heads-that-only-the-peer-can-check.md)
- [An auditor whose disk hung stayed ready](hung-auditor-ready.md)
- [Daemons' idle connections cut off the archive's changes](idle-connections-cut-off-changes.md)
- [A backup that took the catalog's indexes first could not be used](indexes-copied-first.md)
- [A kill while a rival change was set aside locked the catalog for good](kill-while-setting-aside.md)
- [Losses and repairs were later than the cap on load required](late-under-the-tightest-cap.md)
- [One liar kept a restarted auditor from catching up](liar-holds-catch-up.md)
- [One liar vouched for clocks that were a day ahead](liar-vouched-for-clocks.md)
- [32 auditors that stalled kept a change from all honest ones](liars-take-senders.md)
- [Five liars kept a new client from getting any verdict](liars-take-turns-as-rivals.md)
- [Auditors and daemons died of SIGPIPE, and SIGHUP ended `place` unsigned](log-reader-gone.md)
- [A stalled reader of the log froze an auditor](log-reader-stalls.md)
- [After many changes of charter, a new provider never followed the mesh](many-handovers.md)
- [An auditor died of SIGBUS when a mapped file was cut short or unreadable](mapped-file-sigbus.md)
- [`import` missed a file written through a memory mapping](mapped-file.md)
- [An auditor's peak memory seemed to rise by about 1 MB an epoch](memory-by-epoch.md)
- [Mending undid moves, trimmed surplus copies, and never used a new provider](mending-undoes-commands.md)
- [Two messages gave advice that could not be followed](messages-name-wrong-cause.md)
- [An auditor that had missed changes held up their adoption](missed-changes-fetched-slowly.md)
- [A newcomer counted as ready even if it could reach nobody](newcomer-reaches-nobody.md)
- [A passing notice counted as the end of a mirror's history](notice-taken-for-absence.md)
- [Damage to old changes was never mended](old-changes-rot.md)
- [An old build that could not sign counted as ready, and a change of roster stopped the mesh](old-counts-as-ready.md)
- [Upgraded meshes stayed on unsafe rules](old-rules-stay.md)
- [One late round of pings left passes unverified](one-late-round.md)
- [After one stalled request, a mirror skipped all older history](one-stall-hides-history.md)
- [Wrong clocks made old reads count, and dropped sound ones](parked-batches-and-wrong-clocks.md)
- [`status` saw no problem while verdicts passed over a change](passed-over-change-unlisted.md)
- [No read counted until a restart, once peers had shut out a source address](peers-shut-out-a-source.md)
- [A server could remember a proof from a rival catalog](proof-from-rival.md)
- [One passing read error ended `import` and the service in a panic](read-error-panics.md)
- [A new key by `remove` and `add` took an auditor out of its seat before adoption](readd-new-key.md)
- [One newcomer's death after adoption stopped the mesh](ready-then-silent.md)
- [Job records that were accepted after a failed sync were lost](records-after-failed-sync.md)
- [Replayed job records took half of an epoch's room](replay-takes-room.md)
- [A restart at a new charter emptied the bulletin](restart-at-new-charter-emptied-bulletin.md)
- [Restarts confirmed a jump of the clocks](restart-confirmed-a-jump.md)
- [Restored and emptied auditors signed a final epoch again](restored-quorum-signed-again.md)
- [Retired keys misled clients that could have told](retired-keys.md)
- [Retired auditors misled a client that had followed the handover](retired-roster-by-epoch.md)
- [With one auditor down and one clock slow, the right clocks were called wrong](right-clocks-blamed.md)
- [Two rival changes and one auditor down froze all adoption](rival-freeze.md)
- [Retired keys could stop a new client, or mislead a command with a slow clock](rival-handover.md)
- [A restore by root left notes of damage that nobody could clear](roots-notes-stay.md)
- [One slow copy stopped all other repair](round-waits-for-slowest.md)
- [The rules in force could still be lowered](rules-go-down.md)
- [Two auditors that kept their keys and moved to new addresses stopped the mesh](same-key-new-address.md)
- [A restored auditor guessed which certificate its peer needed](sender-chose-the-certificate.md)
- [A neighbour's datagrams failed a faultless provider](shared-port.md)
- [Probes missed a NAT table that refused a few connections](slight-refusals.md)
- [An auditor with a wrong clock counted as ready for a change of roster](slow-clock-counts-as-ready.md)
- [With a slow clock, one stale server kept a client on an old verdict](slow-clock-cuts-walks.md)
- [A clock that was over 10 s slow froze adoption](slow-clock-freezes-adoption.md)
- [Auditors take minutes to read fully again after an overload](slow-recovery.md)
- [A slow seal froze adoption, and got an undone change adopted](slow-seal-freezes-adoption.md)
- [Small faults that were seen once](small-faults.md)
- [Clocks that jumped a little ahead ended epochs that had not passed](small-jump-ends-epochs.md)
- [Two small faults of the archive's commands that are open](small-open-faults.md)
- [Daemons refused the sound parts of damaged copies](sound-parts-refused.md)
- [No read counted if the source addresses could not reach the peers](source-cannot-reach-peers.md)
- [A change that was still spreading held the verdict for 10 s](spreading-change-held-the-verdict.md)
- [Clients and daemons went by a charter that was an epoch old](stale-charter.md)
- [A fetcher that won a narrow line gave it up after one turn](starved-fetcher-gives-up-the-line.md)
- [`repair status` passed over items in trouble](status-hid-items.md)
- [`status` exited with 0 while bulletins had stopped](status-ignores-stopped-bulletins.md)
- [An auditor that started on a full disk hid its stored certificates](stored-certificates-needed-a-session.md)
- [A verdict that the archive had noted barred every word](stored-verdict-bars-the-word.md)
- [Floods from a client's own address, and names under a retired key](strangers-alike.md)
- [A stray file in the TypeScript verifier's folder made `latest()` loop for ever](stray-head-spins.md)
- [A table that was put back was not served, if every auditor had found it damaged](table-put-back-was-not-served.md)
- [With 300 auditors, good providers and jobs failed](three-hundred-auditors.md)
- [A plain power cut stopped a mesh with a bare quorum](torn-tail.md)
- [A file whose attributes could not be listed was restored open to its group](unlisted-acl.md)
- [An unreadable verdict was taken for lost state](unreadable-verdict-loses-state.md)
- [Unsigned heads grew a starting auditor by about 40 MB for each liar](unsigned-heads-fill-memory.md)
- [Liars could grow an auditor's memory with each round](values-fill-memory.md)
- [A restored auditor forgot a head that it had verified](verified-head-forgotten.md)
- [The archive gave its word for a verdict that was not the last](word-for-forgotten-verdicts.md)
- [After a restart, an auditor asked again for a word that it had been given](word-forgotten-at-restart.md)
