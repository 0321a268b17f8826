# Journal: bugs/archive

<!-- Written by `go test ./journal -update`. -->

- [`found --anew` called off scheduled parameters without a word](anew-drops-schedule.md)
- [A volunteer waited for a change that was scheduled](answer-named-a-scheduled-change.md)
- [A change signed under a fast clock waited, while `submit` said that it was coming](archive-clock-ahead.md)
- [The archive's commands could not find the roster that they had signed](archive-stranded-by-own-roster.md)
- [One slow auditor stopped `repair --follow`, and hung `submit`](auditor-holds-up-repair.md)
- [Twelve epochs of audits let `release` give up the last good copy](audits-proved-the-only-copy.md)
- [Incomplete bags passed, and sound deposits were refused](bags-and-lists-misjudged.md)
- [A borrower evaded inspections by stating that it serves nothing](borrower-evaded-by-statements.md)
- [Calling off a premature raise freed nothing, and silenced the warning](called-off-raise-freezes.md)
- [A capacity moved a volunteer's hashed copies away](capacity-moves-hashed-copies.md)
- [A change was set aside, and the next command exited with 0](change-set-aside-in-silence.md)
- [Coded earlier versions never got their folder's copies](coded-versions-got-no-copies.md)
- [A confirmed deposit lost to a rival](confirmed-deposit-lost-to-a-rival.md)
- [A convict got copies and shards](convict-got-copies.md)
- [`place` could hang for good](copier-deadlock.md)
- [A copy was listed at a provider that had asked to leave](copy-listed-at-a-leaver.md)
- [A folder whose copy had started the mesh founded it again](copy-starts-the-mesh.md)
- [A copy that is damaged in the middle was marked restored](damaged-copy-restored.md)
- [Every dead provider that `repair` had emptied added 5 seconds to later repairs](dead-emptied-slow-repair.md)
- [A file that was deleted before it was placed failed every `place` and `repair`](deleted-before-placed.md)
- [A busy depositor kept the mesh stopped after a long outage](depositor-held-up-the-word.md)
- [Dropped bytes could stay in their stripe for good](dropped-bytes-stayed-in-their-stripe.md)
- [Dropped files were still uploaded, and leavers still filled](dropped-still-uploaded.md)
- [Starting again made assigned copies due](export-finishes-assigned-copies.md)
- [Packing and repacking that failed waited for the next verdict](failed-packing-waited-an-epoch.md)
- [Newer rules froze an auditor of the first release](first-release-left-behind.md)
- [`fixity` passed over the files of an interrupted import](fixity-skipped-unfinished-files.md)
- [Another archive at the former auditors' addresses stopped every edit](former-auditors-froze-the-archive.md)
- [Founding anew dropped confirmed deposits](founding-anew-dropped-deposits.md)
- [An item with 64 holders was not repaired](full-list-of-holders.md)
- [An upgrade in the middle of a move raised the number of copies](half-done-move-raises-copies.md)
- [`place` chose hung daemons again for every stripe](hung-daemons-chosen-again.md)
- [Inspections blamed honest daemons for others' trouble](inspections-blamed-honest-daemons.md)
- [The inspector took a lost change for a pardon, and crashed on a lost newcomer](inspector-and-rival-changes.md)
- [A copy that was put right at a daemon without its key was replaced](keyless-copy-stays-lost.md)
- [After a killed place, the next run found no room](killed-place-fills-providers.md)
- [Shards that auditors could not ask for counted for ever](lapsed-shards-counted-for-ever.md)
- [A last copy waited out the whole patience](last-copy-waited.md)
- [Other commands between the two runs of a late `move` upset it](late-moves-interfere.md)
- [A command could starve at the folder's locks](locks-had-no-queue.md)
- [A copy that was deleted during a move stayed unavailable](loss-in-move-stays-unavailable.md)
- [Marking nearly stopped when many copies were gone, and losses and repairs were late](losses-and-repairs-late.md)
- [An auditor that came back read copies that were lost and released](lost-and-released-copies-read.md)
- [One command hid that another's change was lost](lost-change-was-hushed.md)
- [A lost stripe beside whole copies was never replaced](lost-stripe-beside-copies.md)
- [The service's memory mappings piled up](mappings-piled-up.md)
- [`move` and `repair` gave up copies by a late verdict](move-by-late-verdict.md)
- [A provider that moved as the manual says could fail](move-fails.md)
- [Moving auditors to new machines with `archive update` stopped the mesh](move-hosts.md)
- [Leavers and lower capacities waited with no error](moves-wait-in-silence.md)
- [A broken resolver failed every provider whose name has no dot](name-with-no-dot.md)
- [A drop of another file overtook a deposit](neighbours-drop-overtook-a-deposit.md)
- [A new archive wanted 0 copies](new-archive-wanted-no-copies.md)
- [A new copy counted as long audited](new-copy-counted-as-audited.md)
- [`--no-inspections` also ended the whole reads](no-inspections-ended-whole-reads.md)
- [A replaced phrase revoked today's keys at auditors with empty folders](old-root-revoked-at-new-auditors.md)
- [An old stripe stayed for an item that had whole copies](old-stripe-stayed-for-whole-copies.md)
- [One file counted as two copies](one-address-two-copies.md)
- [With one copy of each item, an emptied provider could never pass again](one-copy-no-trial.md)
- [One missed epoch doubled the wait of a conversion](one-missed-epoch-doubled-the-wait.md)
- [One server counted as two copies, by its name and by its IP address](one-server-by-name-and-address.md)
- [One volunteer made other providers one home](one-volunteer-merged-homes.md)
- [Damage in a provider's only copy was never marked](only-copy-never-marked.md)
- [Two kinds of ordinary file were refused as packed](ordinary-files-taken-for-packed.md)
- [The mesh stayed stopped for a revoked key or a waiting change](pending-change-held-up-the-word.md)
- [`place` beside `move` left items a copy short, and exited with 0](place-beside-move.md)
- [`place` counted holders that it had never read](place-counted-unread-holders.md)
- [One failed sync during `place` called off scheduled parameters](place-eio-loses-schedule.md)
- [`place` moved the copies of a provider that `repair` was waiting for](place-ignores-patience.md)
- [`place` gave up on sound providers on a slow uplink](place-slow-line.md)
- [`place` exited with 0, and files were stored nowhere](place-succeeded-with-nothing-stored.md)
- [Four waits of the planner](planner-waits.md)
- [One lost copy made a disputed provider look unreachable](probe-of-a-lost-copy.md)
- [A wiped daemon that owned up at once got no copies again](prompt-statement-is-never-refilled.md)
- [Putting a copy back deleted it in favour of a stub](put-back-deletes-copy.md)
- [The automatic raise held back every later change](raise-holds-changes.md)
- [A kill while a raise was signed again left the old rules](raise-lost-in-a-kill.md)
- [`recover` left damaged notes](recover-left-damaged-notes.md)
- [`recover` left damaged layouts](recover-missed-damaged-records.md)
- [After an outage, `recover` stopped at the founding, or walked the whole history](recover-stopped-at-the-founding.md)
- [Holders that refused reads held up a takedown](refusing-holders-held-up-a-takedown.md)
- [Between `found --anew` and its start, `release` gave up only copies](release-before-new-start.md)
- [Beside a move, release called a spare copy the only one](release-beside-move.md)
- [`release` gave up the last real copy by a verdict that it knew to be late](release-by-late-verdict.md)
- [One release hid the reports of auditors that heard of it late](release-hides-reports.md)
- [`release` gave up the last good copy without `--force`](release-last-good.md)
- [`release` counted on an assignment that no verdict had adopted](release-unadopted-assign.md)
- [Restarted auditors failed a provider on copies that were lost and released](released-losses-forgotten.md)
- [Repair delayed a holder's answers](repair-delayed-challenges.md)
- [One imported file on a hung disk stopped all repair](repair-hung-original.md)
- [Repair refilled a provider that a move had just emptied](repair-refilled-an-emptied-provider.md)
- [Repair never checked the only layout of a file that nobody placed](repair-trusted-an-only-layout.md)
- [Copies that were put back stayed lost for many epochs](repairs-late.md)
- [A replaced shard barred its home for good](replaced-shard-barred-its-home.md)
- [Lost copies that were released and placed again stayed lost](replaced-stays-lost.md)
- [`place` beside `retire` reported copies that were never listed](retire-during-place.md)
- [Relays dropped a retired provider that was still challenged](retired-too-early.md)
- [In `repair` and `place`, the retry of a starved transfer waited for whole uploads](retry-waits-for-uploads.md)
- [Revoking a key cancelled the operator's own changes](revocation-cancelled-own-changes.md)
- [Revoking one depositor lost another's deposit](revocation-voided-anothers-deposit.md)
- [`keys add` took a revoked key](revoked-key-was-added-again.md)
- [A lower capacity never moved copies that had once been hashed](rewritten-copies-never-shrink.md)
- [One rotten byte made repair give up ten readable files](rotten-cell-gave-up-a-stripe.md)
- [Another change with the same command line hid a lost one](same-words-hid-a-lost-change.md)
- [Samples and age let a release leave only rotten copies](samples-proved-copies.md)
- [A second run of `upgrade` signed stale names](second-upgrade-signed-stale-names.md)
- [The service confirmed a jump of the clocks that it shared](service-confirmed-its-own-jump.md)
- [The manual had each auditor throw its state away](service-starts-empty.md)
- [The service uploaded new files while `place` did](service-uploads-beside-place.md)
- [A service with an old folder never ended a long outage](service-waited-with-an-old-folder.md)
- [A change that another command had set aside was called damage](set-aside-called-damage.md)
- [Settings that were read in another way than they were meant](settings-misread.md)
- [A shard over `--max-bytes` was never rebuilt, in silence](shard-over-the-limit.md)
- [`withdraw` exited with 3 when nothing was taken down](shortfall-outranked-failure.md)
- [A small change took seconds to reach far auditors](slow-delivery-to-far-auditors.md)
- [Items whose last holder had a thin uplink were never repaired](slow-holder-never-repaired.md)
- [The service deleted a private item's only copy](spool-deleted-the-only-copy.md)
- [Commands that only read an out-of-date folder gave wrong answers in silence](stale-folder-answers.md)
- [An out-of-date folder restored an old tree, and founded anew without newer items, in silence](stale-folder.md)
- [Starting again turned assigned copies into finished ones](start-again-phantom-copies.md)
- [Starting again forgot takedowns, dropped bytes and penalties](starting-again-forgot-records.md)
- [Stated limits used up the day's penalties, and did not outlast a pardon](stated-limits-and-penalties.md)
- [`archive status` gave the wrong needs](status-gave-wrong-needs.md)
- [A stock copy of the wrong size passed](stock-other-size.md)
- [A stolen key passed its daily limits](stolen-key-passed-its-limits.md)
- [A stop never ended in a mesh of four daemons](stop-never-ended-with-four-daemons.md)
- [A stripe with no spare shard was left for three days](stripe-at-k-waited.md)
- [`submit` exited with 0 without asking any auditor in office](submit-skips-sitting-roster.md)
- [`submit` could not deliver a change over a slow uplink, however often it was run](submit-slow-line.md)
- [A takedown could not finish with a home too few](takedown-in-a-shrunken-mesh.md)
- [A takedown went by the present, and not by the history](takedown-went-by-the-present.md)
- [The service forgot what the archive wanted](the-service-forgot-what-was-wanted.md)
- [A depositor signed a thief's revoked copies again](thiefs-copies-signed-again.md)
- [`repair --trim` retired a stripe whose layout a thief had deleted](trim-retired-an-only-stripe.md)
- [Changes waited behind a roster, and the status called nobody](unadopted-changes-called-nobody.md)
- [A provider under repair was hardly challenged, so it passed while down](unaudited-in-repair.md)
- [A provider's last copies, once unavailable, were never replaced](unavailable-never-replaced.md)
- [An undo lost the only copies of an adopted import](undo-lost-the-only-copies.md)
- [Items that could not be read held up the repair of all others](unreadable-items-delay-repair.md)
- [An update dropped the terms that its record left out](update-replaces-record.md)
- [After an upgrade, imports left out all empty files](upgrade-left-out-empty-files.md)
- [An upgrade raised the archive's number of copies](upgrade-raises-copies.md)
- [The upgrade overlooked the reception, and then raised the alarm for a theft](upgrade-reception-and-alarm.md)
- [A pause that no holder obeyed counted as a pass](void-pauses-counted-as-passes.md)
- [A phrase that was called void became the root key](void-phrase-became-root.md)
- [`withdraw` said nothing of a daemon that was down](withdraw-silent-about-stopped-daemon.md)
- [`withdraw` succeeded behind a roster that waited](withdraw-succeeded-behind-a-roster.md)
