# Journal

One entry for each decision: the problem, the options with their numbers, and the wrong guesses. Figures are as measured
at the time. [Performance](../docs/performance.md) has the current ones. A superseded entry stays for its options and numbers.

## Challenge

- [challenge-connections](challenge-connections.md): Challenges use a bare socket, not `net/http`, and reset it. *Now the ordinary read, one of the paths in [challenge-path](challenge-path.md).*
- [challenge-path](challenge-path.md): With short epochs challenges went by datagram, and a secret sample did not. [That has ended](bug-reaching-providers.md).
- [challenge-cost](challenge-cost.md): From 27 to 23 µs a challenge, by waking the runtime less and touching less memory.
- [overload](overload.md): An overload on the datagram path never ended. One debt for each provider bounds all repeated work.
- [draw](draw.md): Draws are made in groups, so that their cache misses overlap.
- [own-faults-in-reads](own-faults-in-reads.md): A reader's own faults, and answers that are not about the item, are not charged to a provider.
- [tree-files](tree-files.md): Tree files hold every sixth level, not a Bao outboard.
- [link](link.md): A challenge counts only if the link to peers was proven around it, whatever it met.
- [peers-before-providers](peers-before-providers.md): Widespread silence on the return from a break is only disputed.
- [leaving-with-held-pay](leaving-with-held-pay.md): The last reports settle the held pay of a provider that is retired or emptied.
- [late-auditors](late-auditors.md): Clients get only the processor time that auditing can spare. A stall that looked like a clock jump.
- [load](load.md): At most three reads a run in a slot, and contests over the whole epoch.
- [own-trouble](own-trouble.md): An auditor that may be deaf reports "not asked", and blames nobody. *Superseded by [link](link.md).*
- [roll-call](roll-call.md): Unusual silence stands only if a quorum answers a call. Hearing peers is not enough. *Superseded by [link](link.md).*
- [contests](contests.md): Contests are called once, for the last slot, from two counts a provider. *Its timing is superseded by [load](load.md).*
- [claims-and-votes](claims-and-votes.md): Claims about copies and jobs are spelled out, and votes on them are bits. *Who rechecks, and how many votes decide, is superseded by [recheck-budget](recheck-budget.md).*
- [claim-budget](claim-budget.md): The mesh has a fixed budget of batches with claims, and a few auditors claim first.
- [lost-copies](lost-copies.md): A loss stops the draws, and a provider may own up.
- [reports-of-damage](reports-of-damage.md): Senders' networks share the reads, so a flood cannot starve a true report.
- [recheck-budget](recheck-budget.md): Rechecks go in waves, within a tenth of the plan. *Its test is superseded by [evidence-of-loss](evidence-of-loss.md), and its waves by [spending-rechecks](spending-rechecks.md).*
- [evidence-of-loss](evidence-of-loss.md): A copy is asked for until chance cannot explain its failures.
- [spending-rechecks](spending-rechecks.md): Waves are as large as the votes that are missing, and liars' claims go last.
- [long-contests](long-contests.md): Spare reads lengthen a contest, and what the cap on load still costs.
- [idle-auditors](idle-auditors.md): Winning tickets show that an auditor read what it reports.
- [job-sandbox](job-sandbox.md): Modules are rewritten before wazero runs them, so that re-runs are exact.
- [job-engines](job-engines.md): Modules are compiled only on amd64, and a result is wrong only if neither engine gives it.
- [job-records](job-records.md): The client countersigns a job's record, and names the epoch that pays it.
- [carrying-records](carrying-records.md): An auditor accepts a job record only with room to carry it.
- [late-records](late-records.md): A record is kept until a verdict counts it, and may count two epochs late.
- [terms](terms.md): Auditors run ahead of late verdicts, so scoring reads the last three catalog versions, and a late mesh adopts one change at a time.
- [job-inputs](job-inputs.md): Job inputs go to disk first, and pass between auditors.
- [link-probes](link-probes.md): New connections prove the link, and an overloaded auditor reads less.
- [link-resolver](link-resolver.md): The resolver is part of the link, and IPv4 is a requirement.
- [removing-datagrams](removing-datagrams.md): Removing the datagram path, and freezing the experiments.
- [alarms-and-trials](alarms-and-trials.md): Alarms and trials.
- [connection-cost](connection-cost.md): What a challenge on a new connection costs.
- [dealing-copies](dealing-copies.md): Dealing copies out among the auditors.
- [job-pay-waits](job-pay-waits.md): Held job pay waits for re-runs of jobs that the verdict draws.
- [large-losses](large-losses.md): Acting on a large loss.
- [ping-cost](ping-cost.md): What pings and probes cost.
- [small-roster-jobs](small-roster-jobs.md): A batch carries up to 1,024 job records.
- [job-files-and-outputs](job-files-and-outputs.md): Input files and large outputs need no new record format.
- [job-modules](job-modules.md): A module is sent once, and starts in under a millisecond.
- [sampled-trials](sampled-trials.md): A sample confirms an alarm before all auditors read.

## Exchange

- [one-holder](one-holder.md): Catching up asks the auditor that claims a verdict, since it may be the only one with it.
- [batches-or-gossip](batches-or-gossip.md): An auditor pushes one signed batch a slot to all, and gossips no single records.
- [batch-coding](batch-coding.md): A batch lists its unusual outcomes as Rice-coded stretches, and only counts the runs that have ended.
- [seals-as-differences](seals-as-differences.md): Seals travel as differences, and proposals are rarely sent.
- [widening](widening.md): Every search asks more sources by one rule.
- [fetching-past-liars](fetching-past-liars.md): A missing batch is asked of one more peer for each that lets it down.
- [combined-attacks](combined-attacks.md): Requests are rationed, and a peer that sends what nobody asked for is left unread.
- [unlike-seals](unlike-seals.md): When all seals differ, auditors propose the best-echoed ones and follow the leading value. *Following the lead is superseded by [spread-then-vote](spread-then-vote.md).*
- [limits](limits.md): Full queues drop answers before connections, reconnecting has a price, and job places are taken back.
- [bounded-memory](bounded-memory.md): Batches and the last table are mapped from files over the heap.
- [peer-transport](peer-transport.md): Each pair of auditors has one TLS connection, with two lanes.
- [drafts-before-cutoff](drafts-before-cutoff.md): Comparing holdings before cutoff.
- [waiting-for-clean-seals](waiting-for-clean-seals.md): Waiting for a quorum of seals without a forker's.
- [yielding-to-the-close](yielding-to-the-close.md): Auditing makes way for a slow close.
- [tracing-the-close](tracing-the-close.md): Where a slow close spends its time.

## Agree

- [input-set-survey](input-set-survey.md): Survey of ways to agree on an input set. We take the union of seals.
- [agreement](agreement.md): Tendermint's rules, with no proposer in the first round. *Its later rounds are superseded by [spread-then-vote](spread-then-vote.md).*
- [spread-then-vote](spread-then-vote.md): Values are spread and fixed first, so that no round waits for a fetch. *Continued in [divided-rounds](divided-rounds.md).*
- [divided-rounds](divided-rounds.md): A winning liar needs news to divide a vote, and a failed round waits for a quorum only twice.
- [failed-rounds](failed-rounds.md): Rounds start with a quorum, and proposers repeat what a quorum sought, so liars cannot keep failing rounds. *Superseded by [spread-then-vote](spread-then-vote.md).*
- [cometbft](cometbft.md): Our own agreement stays, after a race with embedded CometBFT.
- [votes](votes.md): All-to-all votes against collectors.
- [recovery-and-clocks](recovery-and-clocks.md): What an auditor believes at start-up, and about its clock.
- [roster-and-rivals](roster-and-rivals.md): A roster waits until a quorum of it is ready, and of two rival changes the adopted one wins.
- [bulletin-agreement](bulletin-agreement.md): Bulletins: sign any list that the reports permit.
- [bulletin-table-cost](bulletin-table-cost.md): What bulletins cost an auditor's processor.
- [round-timers](round-timers.md): Timers against the slowest attacks on agreement.

## Score

- [pass-or-fail](pass-or-fail.md): How contests, rule 2 and rewards fit around the 10% line. *Partly superseded by [rules-3](rules-3.md) and [load](load.md).*
- [rules-3](rules-3.md): Judgement needs more than liars could say, and pay waits for evidence.
- [attack-results](attack-results.md): Rules 3 beside the mean, the median, EigenTrust and Yuma, under attack.
- [trust-survey](trust-survey.md): Survey of EigenTrust and its variants. None withstands a colluding third as published.
- [trust-measure](trust-measure.md): Trust is distance from the median auditor, plus a test for herding.
- [scoring-speed](scoring-speed.md): Scoring a full epoch on one core. *Continued in [scoring-ahead](scoring-ahead.md).*
- [scoring-ahead](scoring-ahead.md): Batches are scored as they arrive, so claims and votes add little to the close.
- [close-beside-challenges](close-beside-challenges.md): One real auditor among 299 played ones, and what its close spent.
- [scoring-review](scoring-review.md): The fast paths match slow ones. The faults were in reading a batch under terms that its author had not known.
- [rules-5](rules-5.md): Rules 5 stand beside frozen rules 1 to 4.
- [rules-need-a-quorum](rules-need-a-quorum.md): Rules are signed only if a quorum says that it knows them.
- [tenfold](tenfold.md): Ten times the providers, with the same signed rows.
- [verdict-cost](verdict-cost.md): A sixth less work for a bad day's verdict.

## Publish

- [verdict-format](verdict-format.md): A verdict is sorted Merkle maps in one file.
- [serving-proofs](serving-proofs.md): Proofs are built from the mapped file, with nothing decoded ahead.
- [timing-commands](timing-commands.md): Every command is timed on fresh inputs, and the worst gaps were closed first.
- [strangers](strangers.md): Connections take places by their size, and handshakes take turns by source.
- [client-floods](client-floods.md): Clients are slowed down while an epoch closes.
- [untrusted-servers](untrusted-servers.md): A client asks servers until one has the epoch that its clock calls for.
- [last-hop](last-hop.md): Clients stop searching for a verdict that is not out yet, and get their row with it.
- [reading-from-several](reading-from-several.md): A read uses several holders, and races one that is slow.
- [explorer-first-view](explorer-first-view.md): The explorer's first view needs one certificate and one row.
- [bulletins-at-the-client](bulletins-at-the-client.md): How a client gets the newest bulletin.
- [mirror-again](mirror-again.md): Running a mirror again.
- [gateway](gateway.md): A gateway for HTTP and S3.
- [paused-tracker](paused-tracker.md): No affordable sample protects a paused daemon.

## Archive and providers

- [catalog-storage](catalog-storage.md): The catalog is copy-on-write trees in immutable files.
- [archive-changes](archive-changes.md): The archive applies a change with the auditors' code before it signs, and uploads before it lists.
- [stale-folders](stale-folders.md): The archive signs freely, but sends only if a quorum answers and is on its chain.
- [names-in-the-mesh](names-in-the-mesh.md): The manifest is stored as encrypted items, which the key and the genesis can find.
- [millions-of-files](millions-of-files.md): Import merges two sorted streams, and small uploads go 64 at a time.
- [scheduled-parameters](scheduled-parameters.md): A later change may name an earlier epoch, so a schedule holds up no repair.
- [provider-farms](provider-farms.md): Simulated providers answer from one loop, and are spread over farms by load.
- [provider-store](provider-store.md): One store layout serves folders, buckets and stock servers.
- [busy-providers](busy-providers.md): Downloads give way to small reads, on the disk and on the uplink.
- [several-disks](several-disks.md): Each disk has its own lanes, found without touching it, so one that hangs holds up no other.
- [daemon-cost](daemon-cost.md): What a challenge costs the daemon, against its roofline.
- [daemon-speed](daemon-speed.md): Fewer wake-ups and less hashing halve a cached challenge, and a repeated download is not verified again.
- [pruning](pruning.md): A provider deletes a copy only once it is released, and after reading the item from another holder.
- [absence](absence.md): Absence is not loss.
- [archive-packages](archive-packages.md): The archive is several packages.
- [manifest-checksums](manifest-checksums.md): Version 4 of the manifest has a checksum on each line.
- [one-planner](one-planner.md): One planner, and one test for every release.
- [proof-of-loss](proof-of-loss.md): Only proof marks a copy lost.
- [two-worlds-attempts](two-worlds-attempts.md): Three rules that traded one wrong answer for another.
- [where-copies-go](where-copies-go.md): Where copies go.
- [assignments](assignments.md): Copies go from provider to provider.
- [choosing-the-defaults](choosing-the-defaults.md): Choosing the number of copies and the patience.
- [following-one-head](following-one-head.md): A daemon follows one signed head.
- [scrubbing](scrubbing.md): The daemon reads its whole store once a month.
- [snapshots](snapshots.md): Names as snapshots.
- [the-archives-service](the-archives-service.md): One service runs the archive.
- [provider-page](provider-page.md): The daemon's page, and earnings and good copies in the explorer.
- [providers-ask-for-themselves](providers-ask-for-themselves.md): Providers join, move and leave by signed requests.
- [relays-reading](relays-reading.md): Reading a provider through relays that nobody trusts.
- [relays-tunnel](relays-tunnel.md): One tunnel for challenges, and a connection for each transfer.
- [seeded-steady-jobs](seeded-steady-jobs.md): The tests of steady jobs run in lockstep.
- [unattended-pruning](unattended-pruning.md): The daemon prunes by itself, from proofs.
- [vanished-providers](vanished-providers.md): Retiring providers that vanish, and moving the reception.
- [windows](windows.md): The port to Windows.
- [everyday-commands](everyday-commands.md): Everyday commands at 40,000 providers.
- [proof-by-audits](proof-by-audits.md): Twelve epochs of audits prove a copy.
- [repair-speed](repair-speed.md): Repair's speed.

## The auditor as a program

- [keys](keys.md): Three keys from one seed, ZIP 215, and a BLS library in pure Go.
- [record-log](record-log.md): The auditor's records go in an append-only log.
- [daemon-host](daemon-host.md): One queue holds effects behind a sync, and a failed write is handled like a crash.
- [settings](settings.md): A setting is read as it was typed, never through a number.
- [growth](growth.md): How an auditor's cost grows with the roster and the observations.
- [cli-provider-auditor-packages](cli-provider-auditor-packages.md): Splitting the commands, the provider and the auditor into packages.

## Checking

- [baseline](baseline.md): Commit `a74802c`, which later versions are measured against.
- [simulation](simulation.md): The real protocol runs in virtual time, for a million seeds.
- [audit-simulation](audit-simulation.md): Auditing is a step function, with a simulation of its own.
- [model-check](model-check.md): The model is small enough to check in full.
- [laboratory](laboratory.md): 40,000 providers are simulated, with real proofs.
- [one-machine](one-machine.md): 300 auditors fit on 32 threads once timers stop talking to everyone and closing comes first.
- [first-300-machines](first-300-machines.md): What 300 separate machines showed that virtual time had not.
- [full-scale](full-scale.md): Every challenge real, on shared machines: 6.5 minutes held, and 5 overloaded the providers. *Continued in [thousand-machines](thousand-machines.md).*
- [thousand-machines](thousand-machines.md): What 1,000 machines and the rehearsals showed.
- [sixteen-auditors](sixteen-auditors.md): 21 one-minute epochs at each auditor's full rate, and the leak that only a long run showed.
- [earlier-runs](earlier-runs.md): Figures of earlier commits.
- [history-checker](history-checker.md): Separate code checks the promises from outside.
- [history-runs](history-runs.md): The checker's runs on the first version.
- [history-changes](history-changes.md): The checker follows changes of roster, parameters and catalog.
- [one-runner](one-runner.md): meshlab runs every scenario, and the checker judges every run.
- [second-verifier](second-verifier.md): A second verifier, written from the protocol pages, tests those pages.
- [seams-review](seams-review.md): Faults found where the parts meet.
- [reliable-tests](reliable-tests.md): Scenarios stretch time on a small machine, and each flaky test had a cause.
- [quick-tests](quick-tests.md): A quick check, and a shorter CI.
- [time-listed](time-listed.md): Measuring time listed at the hourly rate.
- [bulletins-on-real-machines](bulletins-on-real-machines.md): Time listed and verdict wait with 300 auditors on real machines.
- [second-and-third-version-runs](second-and-third-version-runs.md): Figures of the second and third versions.
- [against-earlier-versions](against-earlier-versions.md): This version against the last release and the baseline.
- [last-records](last-records.md): What the last records under load showed.
- [weaker-tests](weaker-tests.md): Tests that asked less than their earlier forms.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes to stores, imports and inventories cost.
- [checks-of-the-limits](checks-of-the-limits.md): Which arguments for a limit hold.
- [eased-tests](eased-tests.md): Putting back the tests that were eased.
- [checking-late-returns](checking-late-returns.md): The history checker bounds late returns by what the proxy logged.
- [cost-of-the-crash-fixes](cost-of-the-crash-fixes.md): What the fixes to crashes, relays and the search for keys cost.
- [late-verdicts-in-simulation](late-verdicts-in-simulation.md): Two untraced late verdicts, tried in simulation.
- [scenario-runs](scenario-runs.md): The fault scenarios outside CI, under rules 6.
- [cost-of-the-last-fixes](cost-of-the-last-fixes.md): What the last fixes to the gateway, pacing and the planner cost.
- [limit-backdated-records](limit-backdated-records.md): A late record of a removed client looks like a backdated one.
- [limit-clocks-ahead-from-the-start](limit-clocks-ahead-from-the-start.md): Auditors that start with clocks a little ahead end epochs early.
- [limit-disks-that-look-alike](limit-disks-that-look-alike.md): Disks that a daemon cannot tell apart.
- [limit-first-false-claims](limit-first-false-claims.md): Liars' first false claims at a provider delay a true one.
- [limit-flood-of-connections](limit-flood-of-connections.md): A flood from a client's own address can take its connection.
- [limit-flood-of-reports](limit-flood-of-reports.md): A flood from a client's own address can crowd out its report of damage.
- [limit-floods-of-short-reads](limit-floods-of-short-reads.md): A flood of short reads from many addresses can fail a provider.
- [limit-founders-that-know-nobody](limit-founders-that-know-nobody.md): An empty founder cannot find a mesh that has left every founding address.
- [limit-job-too-slow-to-judge](limit-job-too-slow-to-judge.md): A job that auditors cannot finish is not judged.
- [limit-late-seals](limit-late-seals.md): A seal that a line always delays counts as missing.
- [limit-mark-outlasts-earlier-release](limit-mark-outlasts-earlier-release.md): A mark cannot end because an earlier release has run.
- [limit-names-under-a-retired-key](limit-names-under-a-retired-key.md): A retired key opens the names that were stored under it.
- [limit-old-manifests](limit-old-manifests.md): What the manifests of earlier releases leave undecidable.
- [limit-own-trouble](limit-own-trouble.md): An auditor's own trouble can be the same as a provider's fault.
- [limit-rclone-without-answer](limit-rclone-without-answer.md): A gateway that is down cannot keep rclone from deleting.
- [limit-reception-down](limit-reception-down.md): While the reception is down.
- [limit-record-outlasts-paid-list](limit-record-outlasts-paid-list.md): A record whose auditors all lie, or stay away, is not paid.
- [limit-relays-fail-a-provider](limit-relays-fail-a-provider.md): All of a provider's relays together can fail it.
- [limit-resume-elsewhere](limit-resume-elsewhere.md): A gateway cannot recognize the resumption of a download that it never saw.
- [limit-retired-keys](limit-retired-keys.md): Two things that retired keys leave undecidable.
- [limit-scale-not-shown](limit-scale-not-shown.md): Full scale is only partly shown.
- [limit-selective-relay](limit-selective-relay.md): A daemon cannot find out a relay that serves only the daemon.
- [limit-shares-that-look-alike](limit-shares-that-look-alike.md): Shares that `import` cannot tell apart.
- [limit-slander-and-shutting-out](limit-slander-and-shutting-out.md): What promises 4 and 6 force on providers near the line.
- [limit-splits-and-the-dead](limit-splits-and-the-dead.md): Where a dead provider cannot be told from one that is cut off.
- [limit-stolen-provider-key](limit-stolen-provider-key.md): A stolen provider key.
- [limit-trials](limit-trials.md): What trials cannot do.
- [limit-unknown-rules-that-are-due](limit-unknown-rules-that-are-due.md): Auditors that go back to an older program hold up a call-off.
- [limit-unmarked-inventory](limit-unmarked-inventory.md): An inventory of the first three releases left no mark.
- [limit-unnoticed-old-disk](limit-unnoticed-old-disk.md): A disk that goes back unnoticed is one more faulty auditor.
- [limit-unread-copies](limit-unread-copies.md): A copy that nobody has read stays in doubt.
- [limit-unread-damage](limit-unread-damage.md): Damage that nobody has read cannot be known.
- [limit-unseen-web-server](limit-unseen-web-server.md): A daemon cannot see a web server that serves its folder for another mesh.
- [limit-unsent-edits](limit-unsent-edits.md): Edits that never left the archive's folder.
- [limit-unwritable-state](limit-unwritable-state.md): A daemon that can write nothing cannot know what it used before a restart.
- [limit-votes-under-the-cap](limit-votes-under-the-cap.md): The cap on load bounds how many losses and repairs an epoch can decide.
- [limit-waits-for-a-verdict](limit-waits-for-a-verdict.md): Three waits for a verdict that have no bound.
- [cost-of-rules-6](cost-of-rules-6.md): What rules 6 and the fixes to daemons and the gateway cost.

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and cost, and its test. [Known issues](../docs/known-issues.md) lists those that are still open.

- [7z-slow-or-refused](bug-7z-slow-or-refused.md): The search for keys was slow on a stored 7z file, and refused one that was cut short.
- [accept-loss-other-disk](bug-accept-loss-other-disk.md): `accept-loss` also unlinked a disk that was only unmounted.
- [accept-loss-sudo](bug-accept-loss-sudo.md): `accept-loss` did not bring a provider back, under sudo or for a bucket.
- [admission-unconfirmed](bug-admission-unconfirmed.md): Auditors carried an admission that nothing confirmed.
- [admissions-crowded-out](bug-admissions-crowded-out.md): One provider kept all others' admissions out.
- [adoption-slips](bug-adoption-slips.md): A change that arrived at cutoff kept the epoch's earlier ones from being adopted.
- [an-older-snapshot-stood-in-for-a-newer](bug-an-older-snapshot-stood-in-for-a-newer.md): An older snapshot stood in for a newer one.
- [anew-drops-schedule](bug-anew-drops-schedule.md): `found --anew` called off scheduled parameters without a word.
- [announced-charter-not-retried](bug-announced-charter-not-retried.md): A client did not ask again for an announced charter.
- [another-disk-marks-files-deleted](bug-another-disk-marks-files-deleted.md): Another disk at a mount point was taken for the deletion of all its files.
- [any-edit-restarts-probation](bug-any-edit-restarts-probation.md): Any edit of an item restarted the 7 days of all its copies.
- [archive-clock-ahead](bug-archive-clock-ahead.md): A change signed under a fast clock waited, while `submit` said that it was coming.
- [archive-live-backup](bug-archive-live-backup.md): `recover` could neither open nor mend a damaged catalog.
- [archive-stranded-by-own-roster](bug-archive-stranded-by-own-roster.md): The archive's commands could not find the roster that they had signed.
- [auditor-holds-up-repair](bug-auditor-holds-up-repair.md): One slow auditor stopped `repair --follow`, and hung `submit`.
- [audits-proved-the-only-copy](bug-audits-proved-the-only-copy.md): Twelve epochs of audits let `release` give up the last good copy.
- [backfill-stops-at-gap](bug-backfill-stops-at-gap.md): History had holes: behind a gap of 8 epochs, or after `--keep` was raised again.
- [backup-before-anew](bug-backup-before-anew.md): `recover` confirmed a backup from before `found --anew`, and left it on the dead mesh.
- [backup-loses-its-names](bug-backup-loses-its-names.md): A backup that was to bring back lost names lost them too.
- [backup-mends-older-snapshots](bug-backup-mends-older-snapshots.md): A backup mended only the newest snapshot, and undid joined drops.
- [backup-opens-the-names](bug-backup-opens-the-names.md): Importing a backup of the archive's folder published the keys to all its names.
- [backup-repeats-request](bug-backup-repeats-request.md): A restored folder undid a later request.
- [backup-stuck-after-second-loss](bug-backup-stuck-after-second-loss.md): A backup of a lost head was stuck if a pack had ever been given up.
- [batch-full-disk](bug-batch-full-disk.md): After a full disk, `job batch` could never resume.
- [batch-ignores-new-limits](bug-batch-ignores-new-limits.md): A resumed batch ignored its new limits.
- [batch-leaves-last-records](bug-batch-leaves-last-records.md): `job batch` could not wait for its last records.
- [batch-merges-arguments](bug-batch-merges-arguments.md): A batch merged jobs whose arguments were not UTF-8.
- [batch-overwrites-outputs](bug-batch-overwrites-outputs.md): A second batch overwrote the large outputs of the first.
- [batch-pipe](bug-batch-pipe.md): `job batch` hung when its output was a pipe.
- [batch-power-cut](bug-batch-power-cut.md): After a power cut, `job batch` could not resume.
- [batch-stuck](bug-batch-stuck.md): `job batch` never got past 20 unrunnable items at the start of its list.
- [batch-trusts-missing-outputs](bug-batch-trusts-missing-outputs.md): A resumed batch counted jobs whose outputs were gone.
- [behind-then-panics](bug-behind-then-panics.md): Auditors panicked when a verdict listed a lost copy at a provider that their plan lacked.
- [blind-auditor-no-alert](bug-blind-auditor-no-alert.md): No alert fired for an auditor that challenged nobody.
- [blocked-streams](bug-blocked-streams.md): Most commands ignored signals while a stream was blocked.
- [bucket-hangs-at-start](bug-bucket-hangs-at-start.md): A daemon neither listened nor logged while its bucket hung.
- [bucket-listing](bug-bucket-listing.md): An S3 error inside a 200 cut an inventory short.
- [bucket-maintenance](bug-bucket-maintenance.md): A bucket's copies were admitted lost on a maintenance page, an ignored range or a missing length.
- [bucket-put-lost](bug-bucket-put-lost.md): An upload to a bucket was confirmed on any status 200.
- [bucket-stall](bug-bucket-stall.md): A stalled body from a bucket hung `provider hash`.
- [bucket-unreplaced-copy](bug-bucket-unreplaced-copy.md): A damaged object in a bucket passed for replaced.
- [bulletin-rounds](bug-bulletin-rounds.md): Clients stopped asking for bulletins by the clock, whoever had answered.
- [bursts-fill-a-thin-line](bug-bursts-fill-a-thin-line.md): One reader's bursts of small files failed a provider on a thin line.
- [cached-rival](bug-cached-rival.md): A change that could still be replaced was served as immutable.
- [called-off-raise-freezes](bug-called-off-raise-freezes.md): Calling off a premature raise freed nothing, and silenced the warning.
- [cancel-keeps-old-address](bug-cancel-keeps-old-address.md): A cancelled leave kept an old address listed for up to an hour.
- [capacity-moves-hashed-copies](bug-capacity-moves-hashed-copies.md): A capacity moved a volunteer's hashed copies away.
- [catalog-claimed](bug-catalog-claimed.md): `verify --catalog` deleted a mirror's files.
- [catalog-page-after-check](bug-catalog-page-after-check.md): A page of the catalog that went bad after its check ended the process.
- [catalog-wipes-tmp](bug-catalog-wipes-tmp.md): `verify --catalog` and `mirror` deleted other programs' files in `tmp`.
- [certificates-had-several-homes](bug-certificates-had-several-homes.md): An auditor dropped or kept back certificates that were on its disk.
- [certificates-lost-across-a-handover](bug-certificates-lost-across-a-handover.md): Restored auditors lost certificates across a change of roster.
- [change-set-aside-in-silence](bug-change-set-aside-in-silence.md): A change was set aside, and the next command exited with 0.
- [changed-file-strikes-providers](bug-changed-file-strikes-providers.md): Files that changed during `place` made it give up on sound providers.
- [changes-of-two-chains](bug-changes-of-two-chains.md): A volunteer compared changes of two chains.
- [channel-flood-fills-the-line](bug-channel-flood-fills-the-line.md): A flood of alarms or bulletin messages crossed the line at full rate.
- [cheat-never-convicted](bug-cheat-never-convicted.md): With one liar, a provider that signed only wrong results was not convicted.
- [cheat-outlasts-split](bug-cheat-outlasts-split.md): A cheat that every auditor had caught went free after a long split.
- [cheat-paid-while-half-are-off](bug-cheat-paid-while-half-are-off.md): A cheat that withheld its inputs was paid while half of the providers were off.
- [cheat-withholds-input](bug-cheat-withholds-input.md): A cheat that withholds a job's input is paid.
- [check-mistyped-name](bug-check-mistyped-name.md): `provider check` with a mistyped name found no problems.
- [checker-rejects-unheard-leaver](bug-checker-rejects-unheard-leaver.md): The checker rejected a leaver that nobody heard.
- [claim-exhausts-memory](bug-claim-exhausts-memory.md): One claim about provider 4,294,967,295 exhausted every honest auditor's memory.
- [clock-stale-catalog](bug-clock-stale-catalog.md): After a wrong clock was put right, an auditor audited an old catalog, or never pruned its log.
- [clock-step-stops-auditing](bug-clock-step-stops-auditing.md): A clock that stepped back, or a daemon listed anew as stock, stopped auditing in silence.
- [clocks-erase-history](bug-clocks-erase-history.md): Clocks that all jumped ahead erased the kept verdicts, and then no verdict was due.
- [closed-relay-bars-return](bug-closed-relay-bars-return.md): A closed relay kept a retired provider from returning.
- [copier-deadlock](bug-copier-deadlock.md): `place` could hang for good.
- [copy-starts-the-mesh](bug-copy-starts-the-mesh.md): A folder whose copy had started the mesh founded it again.
- [crash-hides-schedule](bug-crash-hides-schedule.md): After a crash, `archive show` hid parameters that the next command would schedule.
- [crash-leaves-uploads](bug-crash-leaves-uploads.md): A crash while the names were being stored left uploads that were never pruned.
- [crowded-challenges](bug-crowded-challenges.md): Uploads, small reads and many downloads crowded out challenges.
- [daemon-clock-was-wrong](bug-daemon-clock-was-wrong.md): A clock that had been wrong reset the monthly limit, and barred requests.
- [daemon-deletes-trial-rate](bug-daemon-deletes-trial-rate.md): A daemon deleted the rate of trials that the archive had set.
- [daemon-misjudged-its-ways](bug-daemon-misjudged-its-ways.md): A daemon misjudged the ways to reach it.
- [damage-drops-later](bug-damage-drops-later.md): One flipped bit in an auditor's log dropped all later records.
- [damage-forgotten](bug-damage-forgotten.md): The archive forgot that it had read wrong bytes.
- [damage-unreported](bug-damage-unreported.md): Readers met damage and did not report it.
- [damaged-charter-on-record](bug-damaged-charter-on-record.md): A damaged charter in a client's state blocked every command.
- [damaged-copy-restored](bug-damaged-copy-restored.md): A copy that is damaged in the middle was marked restored.
- [damaged-line-of-an-old-manifest](bug-damaged-line-of-an-old-manifest.md): A damaged line of an old manifest became a name.
- [damaged-stops](bug-damaged-stops.md): Small damage, or a restore from a live backup, kept an auditor out.
- [dead-emptied-slow-repair](bug-dead-emptied-slow-repair.md): Every dead provider that `repair` had emptied added 5 seconds to later repairs.
- [dead-paid-after-break](bug-dead-paid-after-break.md): A provider that died just after a break was paid in full.
- [dead-providers-in-turn](bug-dead-providers-in-turn.md): `place` waited for dead providers one after another.
- [dead-spared](bug-dead-spared.md): A dead provider was only disputed while most runs were unasked.
- [deleted-before-placed](bug-deleted-before-placed.md): A file that was deleted before it was placed failed every `place` and `repair`.
- [deleted-overflow-file](bug-deleted-overflow-file.md): A deleted overflow file was taken for one that was never written.
- [delivered-by-wrong-roster](bug-delivered-by-wrong-roster.md): Commands took their exit code from the wrong roster's quorum.
- [demos-share-a-port](bug-demos-share-a-port.md): Two demos that started together could pick the same port.
- [disputed-false-reason](bug-disputed-false-reason.md): `explain` and the explorer gave a false reason for a dispute.
- [done-never-admitted](bug-done-never-admitted.md): After `archive done`, a daemon admitted no loss among those copies.
- [dotdot-through-link](bug-dotdot-through-link.md): With `..` after a link, `get -o` replaced another file and `provider hash` published another folder.
- [draft-of-a-delta-stayed](bug-draft-of-a-delta-stayed.md): A crash left the draft of a delta behind.
- [drop-after-partial-recover](bug-drop-after-partial-recover.md): `drop PATH` on an old manifest destroyed an item that had another name in the mesh.
- [drop-among-lost-names](bug-drop-among-lost-names.md): `drop` went by the names that were left after a loss.
- [drop-dotdot](bug-drop-dotdot.md): `drop ../x` dropped another file, in a folder entered through a link.
- [drop-during-import](bug-drop-during-import.md): A file whose item was dropped during its import was never stored.
- [drop-pays-held-cheat](bug-drop-pays-held-cheat.md): A held cheat was paid once the archive dropped the input that it withheld.
- [drop-takes-inventory-item](bug-drop-takes-inventory-item.md): `drop PATH` gave up an item that an inventory had listed.
- [drop-undone](bug-drop-undone.md): `place` brought back dropped names, and `restore` then failed.
- [dropped-still-uploaded](bug-dropped-still-uploaded.md): Dropped files were still uploaded, and leavers still filled.
- [drops-that-begin](bug-drops-that-begin.md): Liars got intact copies marked as their provider began to drop reads.
- [due-before-adopted](bug-due-before-adopted.md): Assigned copies were marked lost at once when their change took force late.
- [duplicate-loses-hashed-copy](bug-duplicate-loses-hashed-copy.md): Deleting a duplicate got an untouched hashed file admitted lost.
- [duplicates-on-absent-disks](bug-duplicates-on-absent-disks.md): Duplicates on absent disks were lost, unlinked or awaited for ever.
- [earlier-daemons-admissions-dropped](bug-earlier-daemons-admissions-dropped.md): Auditors dropped the admissions of daemons that had not been upgraded.
- [earnings-test-races-a-verdict](bug-earnings-test-races-a-verdict.md): The test of the daemon's earnings raced with a verdict.
- [eased-tests-of-trials](bug-eased-tests-of-trials.md): Four tests of trials had been eased.
- [edited-leak](bug-edited-leak.md): The daemon served bytes that were never hashed, and a named pipe hung its disk.
- [emptied-excused](bug-emptied-excused.md): Emptying a provider cleared its failure.
- [emptied-provider-answering](bug-emptied-provider-answering.md): A dead provider with no copy left stayed listed as answering.
- [empty-argument](bug-empty-argument.md): An unset shell variable imported the present folder.
- [empty-auditor-follows-retired](bug-empty-auditor-follows-retired.md): An auditor with an empty folder followed retired auditors.
- [empty-founders](bug-empty-founders.md): Founders with empty folders found the mesh again.
- [empty-item-stops-requests](bug-empty-item-stops-requests.md): A leaver that held only the empty file stopped every provider's requests.
- [empty-volume](bug-empty-volume.md): An empty volume was taken for the deletion of all its files.
- [end-of-history](bug-end-of-history.md): One faulty auditor upset the search for the end of history.
- [expected-losses-unconfirmed](bug-expected-losses-unconfirmed.md): The simulated year counted fewer losses than it expected.
- [expiry-breaks-the-chain](bug-expiry-breaks-the-chain.md): Expiry cut the chain that proves the founders' verdicts.
- [explain-after-change](bug-explain-after-change.md): `explain PROVIDER ITEM` failed in the epoch after a change.
- [explorer-differed-from-commands](bug-explorer-differed-from-commands.md): The explorer's pay and counts differed from the commands'.
- [explorer-forgets-fingerprint](bug-explorer-forgets-fingerprint.md): One click made the explorer accept a mesh that it had refused.
- [explorer-held-pay](bug-explorer-held-pay.md): The explorer showed held pay as nothing, and went blank at each verdict.
- [explorer-hid-suspensions](bug-explorer-hid-suspensions.md): The explorer made providers that were down look well.
- [explorer-hides-disputes](bug-explorer-hides-disputes.md): The explorer's list showed a disputed provider as plainly failed.
- [explorer-misleads](bug-explorer-misleads.md): The explorer misled, or stuck.
- [explorer-stale-pin](bug-explorer-stale-pin.md): The explorer skipped the fingerprint check on Back and Forward.
- [explorer-wrong-fingerprint-pinned](bug-explorer-wrong-fingerprint-pinned.md): The explorer called a wrong fingerprint pinned, and showed a raw error for a wrong server.
- [export-finishes-assigned-copies](bug-export-finishes-assigned-copies.md): Starting again made assigned copies due.
- [failed-read-is-eof](bug-failed-read-is-eof.md): A failed read in Go looked like the end of the file.
- [failed-start-unmarks](bug-failed-start-unmarks.md): A start that failed halfway removed the sign of a restore.
- [failed-sync](bug-failed-sync.md): One failed sync stopped a mesh with a bare quorum.
- [failed-write-stopped-vouching](bug-failed-write-stopped-vouching.md): One failed write stopped an auditor from vouching.
- [false-missed](bug-false-missed.md): An auditor that was away reported paid job records as missed.
- [fast-clock-freezes-adoption](bug-fast-clock-freezes-adoption.md): A fast clock and an auditor down froze adoption.
- [fast-clock-skips-slots](bug-fast-clock-skips-slots.md): An auditor skipped the slots that its fast clock had once run.
- [fetch-loses-progress](bug-fetch-loses-progress.md): A daemon threw away a slow fetch, and needed room to verify a copy.
- [few-descriptors](bug-few-descriptors.md): Short of descriptors, an auditor took intact verdicts for damaged and deleted them.
- [file-hides-folder](bug-file-hides-folder.md): `import` said nothing when a file displaced all the names under a folder.
- [files-hides-lost-names](bug-files-hides-lost-names.md): `archive files` exited with 0 while names were lost.
- [firewall-admits-only-peers](bug-firewall-admits-only-peers.md): A firewall at most auditors failed good providers undisputed.
- [first-backup-undoes-drop](bug-first-backup-undoes-drop.md): A backup of the first release brought back a dropped path.
- [first-of-two-changes-adopted-alone](bug-first-of-two-changes-adopted-alone.md): A service that died between two changes left the only copy unlisted.
- [first-release-left-behind](bug-first-release-left-behind.md): Newer rules froze an auditor of the first release.
- [folder-and-link-both-current](bug-folder-and-link-both-current.md): Where a folder became a link, the manifest kept both as current.
- [folder-becomes-link](bug-folder-becomes-link.md): .
- [following-mirror-not-stopped](bug-following-mirror-not-stopped.md): A following mirror went on in a folder that an auditor had taken.
- [forged-bulletin-hashed](bug-forged-bulletin-hashed.md): Readers hashed a forged bulletin before they checked its signature.
- [forgotten-acknowledgement](bug-forgotten-acknowledgement.md): An auditor that knew of its loss sealed without a batch that it had acknowledged.
- [forgotten-common-value](bug-forgotten-common-value.md): Agreement stopped for good after restarts while two input sets were on offer.
- [forgotten-daemons-admission](bug-forgotten-daemons-admission.md): A forgotten daemon could still get intact copies marked lost.
- [forgotten-precommit](bug-forgotten-precommit.md): Liars could use a forgotten precommit for a second decision.
- [forked-carrier](bug-forked-carrier.md): A carrier's fork failed a provider that had owned up.
- [founders-from-a-backup](bug-founders-from-a-backup.md): Founders that were restored from an old backup signed the history again.
- [founders-sign-again](bug-founders-sign-again.md): Founders whose latest verdict is damaged sign the history again.
- [front-page-as-range](bug-front-page-as-range.md): The explorer refused an honest mirror whose front page came as a range.
- [full-disk-charter](bug-full-disk-charter.md): With a full or read-only store, the daemon stopped following the mesh.
- [full-disk-exit](bug-full-disk-exit.md): An auditor exited at its start if its disk had filled just after a verdict's head was written.
- [full-disk-goes-back](bug-full-disk-goes-back.md): A gateway on a full disk went back after a restart, or lost the roster.
- [full-disk-joins-versions](bug-full-disk-joins-versions.md): A gateway with a full disk forgot its downloads at a restart.
- [full-list-of-holders](bug-full-list-of-holders.md): An item with 64 holders was not repaired.
- [gap-hides-tied-history](bug-gap-hides-tied-history.md): A change of charter in a gap hid a replaced roster's verdicts, and `job results` failed at a handover.
- [gateway-asks-the-old-roster](bug-gateway-asks-the-old-roster.md): A gateway let the old roster confirm its last verdict.
- [gateway-dates](bug-gateway-dates.md): The gateway called a withdrawn version "not modified".
- [gateway-joins-versions](bug-gateway-joins-versions.md): `wget` and `rclone` joined two versions of a file.
- [gateway-listing-date](bug-gateway-listing-date.md): A sync through S3 fetched a replaced file at every run.
- [gateway-mistakes-readers](bug-gateway-mistakes-readers.md): The gateway mistook which download a range continued.
- [gateway-sandbox](bug-gateway-sandbox.md): A browser could not download from the gateway's listing.
- [gateway-second-per-file](bug-gateway-second-per-file.md): Replaced files were served at one a second.
- [gateway-stale-auditor](bug-gateway-stale-auditor.md): A gateway took one stale auditor's word that its verdict was the latest.
- [gateway-starts-with-slow-clock](bug-gateway-starts-with-slow-clock.md): A gateway that started with a slow clock doubted its verdict too late.
- [gateway-trusts-old-verdict](bug-gateway-trusts-old-verdict.md): A cut-off gateway listed old names.
- [get-after-failed-sync](bug-get-after-failed-sync.md): After a failed sync, a second `get -o` or `restore` called a corrupt file verified.
- [get-decimal-range](bug-get-decimal-range.md): `--offset 8.2MB` and `--length 8.2MB` were a byte off.
- [get-ignores-signals](bug-get-ignores-signals.md): `get` ignored SIGINT and SIGTERM while its pipe was full.
- [get-slow-winner](bug-get-slow-winner.md): `get` stayed with a slow holder while a fast one was idle.
- [get-to-stdout-link](bug-get-to-stdout-link.md): `get -o` replaced a link to standard output.
- [given-up-head-leaves-no-doubt](bug-given-up-head-leaves-no-doubt.md): After a head was given up whole, `restore` gave the snapshot before and exited with 0.
- [given-up-names-leave-no-trace](bug-given-up-names-leave-no-trace.md): After a lost pack was given up, `restore` gave part of a folder and exited with 0.
- [half-an-answer](bug-half-an-answer.md): Half of a resolver's answer was taken for all of it.
- [half-done-move-raises-copies](bug-half-done-move-raises-copies.md): An upgrade in the middle of a move raised the number of copies.
- [handover-head-deleted](bug-handover-head-deleted.md): One failed read deleted the head of a handover for good.
- [hang-up-passed-probe](bug-hang-up-passed-probe.md): A firewall that reset connections after the handshake passed every probe.
- [hard-links-after-reboot](bug-hard-links-after-reboot.md): Hard links came back apart if their device was renumbered between two imports.
- [hard-links-split-at-upgrade](bug-hard-links-split-at-upgrade.md): Hard links that two releases imported came back as separate files.
- [hard-links-split](bug-hard-links-split.md): Hard links that were imported on different days came back as separate files.
- [hash-copy-same-size](bug-hash-copy-same-size.md): `hash --copy` left a damaged copy of the right size.
- [hash-keeps-damaged-upload](bug-hash-keeps-damaged-upload.md): `provider hash` listed an item whose stored upload was damaged.
- [hash-links-private-files](bug-hash-links-private-files.md): `hash` left links to private files.
- [hash-own-inventory](bug-hash-own-inventory.md): `provider hash .` overwrote the owner's own `inventory.csv`.
- [hash-power-cut](bug-hash-power-cut.md): `provider hash` exited 0 before its links were on disk.
- [hash-publishes-key](bug-hash-publishes-key.md): `provider hash` published a secret key that lay in the folder.
- [hash-takes-sibling-prefix](bug-hash-takes-sibling-prefix.md): `hash films --bucket` also published `films-private/`.
- [head-changes](bug-head-changes.md): A published head changed after a restart.
- [head-needed-more-files](bug-head-needed-more-files.md): A certified head counted as proof only under the founding charter.
- [head-refused-after-rotation](bug-head-refused-after-rotation.md): After `rotate-key`, other folders could not read names that had not changed.
- [heads-that-only-the-peer-can-check](bug-heads-that-only-the-peer-can-check.md): A true head did not reach the restored peers that could check it.
- [health-check-outlives-daemon](bug-health-check-outlives-daemon.md): A health check wrote to the store after the daemon was closed.
- [held-job-pay-lost](bug-held-job-pay-lost.md): Job pay that was held, and then freed, was lost or shrank.
- [held-job-pay-unseen](bug-held-job-pay-unseen.md): Nothing told a provider that its job pay was held.
- [held-job-too-slow](bug-held-job-too-slow.md): A held job that is too slow for auditors is never freed.
- [held-pay-called-unearned](bug-held-pay-called-unearned.md): `rewards` said that nobody earned pay that was only held.
- [hidden-bulletin](bug-hidden-bulletin.md): A bulletin that only a liar had left a client with none.
- [history-lost-in-handover](bug-history-lost-in-handover.md): Replacing the roster by `add` and `remove` lost old verdicts.
- [hold-needs-old-versions](bug-hold-needs-old-versions.md): A hold never ended after a move, or once its verdicts were gone.
- [holds-harm-the-honest](bug-holds-harm-the-honest.md): Holding job pay hurt honest providers, and starved other re-runs.
- [hung-auditor-ready](bug-hung-auditor-ready.md): An auditor whose disk hung stayed ready.
- [hung-disk-marked-lost](bug-hung-disk-marked-lost.md): A hung disk's copies were marked lost.
- [import-clock-back](bug-import-clock-back.md): After a clock was put back, `place` undid a newer import and never uploaded it.
- [import-loses-after-starting-again](bug-import-loses-after-starting-again.md): After starting again, a new import lost to older names.
- [import-other-size](bug-import-other-size.md): `import` and `place` accepted a file that an inventory had given a wrong size.
- [import-silent-auditors](bug-import-silent-auditors.md): While the auditors were silent, `import` stored no names and blamed the providers.
- [import-stops-at-stated-size](bug-import-stops-at-stated-size.md): `import` listed a file as empty if its mount stated a size of 0.
- [import-vouches-for-deleted](bug-import-vouches-for-deleted.md): After a loss of names, an import vouched for folders that it could not see.
- [indexes-copied-first](bug-indexes-copied-first.md): A backup that took the catalog's indexes first could not be used.
- [inputs-lost](bug-inputs-lost.md): Auditors that caught up deleted their own intact input set.
- [interpreter-too-large](bug-interpreter-too-large.md): A cheat was never convicted on a module that was too large to interpret.
- [interrupted-import-spoils-restore](bug-interrupted-import-spoils-restore.md): After an interrupted import, `restore` gave a folder that never existed.
- [inventory-cut-short](bug-inventory-cut-short.md): An inventory that was cut off inside its last size was imported.
- [inventory-mark-in-the-names](bug-inventory-mark-in-the-names.md): `drop PATH` gave up an inventory's item whose mark was never made, or was lost.
- [inventory-mark-not-stored](bug-inventory-mark-not-stored.md): After `recover`, `drop PATH` gave up an item that an inventory had listed.
- [inventory-misread](bug-inventory-misread.md): Inventories were imported with rows missing, or with wrong hashes or sizes.
- [inventory-rows-above-header](bug-inventory-rows-above-header.md): An inventory's rows above its header were dropped.
- [inventory-writes-settings](bug-inventory-writes-settings.md): A provider's inventory rewrote the archive's settings.
- [inventorys-file-taken-for-names](bug-inventorys-file-taken-for-names.md): A file from an inventory was taken for the archive's names.
- [ipv6-only-name-admitted](bug-ipv6-only-name-admitted.md): The archive admitted a provider whose name had only IPv6.
- [job-commands-omit](bug-job-commands-omit.md): `export` omitted held job pay, and `job batch` did not warn of a late verdict.
- [job-inputs-fill-the-disk](bug-job-inputs-fill-the-disk.md): Job inputs filled the disks of all auditors, and stopped the mesh.
- [job-paid-again](bug-job-paid-again.md): One job was paid in several epochs.
- [job-process-of-another-release](bug-job-process-of-another-release.md): A job's process could be of another release than its daemon.
- [job-process-unconfined](bug-job-process-unconfined.md): A job's process could read its parent's key.
- [job-replayed-after-restart](bug-job-replayed-after-restart.md): A provider forgot the job requests that it had taken when it restarted.
- [job-results-omit-last-jobs](bug-job-results-omit-last-jobs.md): `job results` left out a cheat's last jobs.
- [job-terms](bug-job-terms.md): Wrong results escaped re-runs after a change of key, limit or item.
- [jobs-stop-after-a-step](bug-jobs-stop-after-a-step.md): No job runs after all clocks are stepped ahead.
- [join-ignores-new-relays](bug-join-ignores-new-relays.md): `join` failed until the next verdict after the archive had replaced its relays.
- [joined-histories-pick-the-older-import](bug-joined-histories-pick-the-older-import.md): When two folders' histories were joined, an older import could win.
- [json-inventory-with-two-sizes](bug-json-inventory-with-two-sizes.md): Of two sizes in a line of JSON, the last was taken.
- [keep-setting-shortens-prune](bug-keep-setting-shortens-prune.md): A setting for history shortened what `prune` keeps.
- [key-in-backup](bug-key-in-backup.md): A secret key inside a tar, gzip or zip file was published.
- [key-in-base64-and-git](bug-key-in-base64-and-git.md): A secret key in base64 or in a Git repository was published.
- [key-in-lz4-and-7z](bug-key-in-lz4-and-7z.md): A secret key in lz4, 7z or xz with the delta filter was published.
- [key-in-snapshot](bug-key-in-snapshot.md): Importing a snapshot or a copy of the archive's folder published its secret key.
- [key-in-xz-zstd-bzip2](bug-key-in-xz-zstd-bzip2.md): A secret key inside a zstd, xz or bzip2 file was published.
- [key-search-refused-whole-files](bug-key-search-refused-whole-files.md): The key search refused whole files.
- [keyless-copy-stays-lost](bug-keyless-copy-stays-lost.md): A copy that was put right at a daemon without its key was replaced.
- [keyless-daemon-unrecorded](bug-keyless-daemon-unrecorded.md): Another mesh could prune the copies of a daemon with no key.
- [keys-overwrite-file](bug-keys-overwrite-file.md): `keys --out PATH` overwrote any `PATH.json`.
- [kill-hides-loss](bug-kill-hides-loss.md): A kill just after damaged records were set aside hid the loss.
- [kill-while-setting-aside](bug-kill-while-setting-aside.md): A kill while a rival change was set aside locked the catalog for good.
- [killed-place-fills-providers](bug-killed-place-fills-providers.md): After a killed place, the next run found no room.
- [killed-unpublish-stays-public](bug-killed-unpublish-stays-public.md): After a killed `unpublish`, `published` listed nothing while strangers listed the folder.
- [known2-dropped-again](bug-known2-dropped-again.md): `prune` deleted an item that was dropped and then uploaded again.
- [large-loss-marked-late](bug-large-loss-marked-late.md): In a large loss, missing copies that auditors had met stayed unmarked.
- [large-loss-pays-the-dead](bug-large-loss-pays-the-dead.md): One provider's large loss got the others' outages paid.
- [last-copy-waited](bug-last-copy-waited.md): A last copy waited out the whole patience.
- [last-epoch-unpaid](bug-last-epoch-unpaid.md): Retiring a provider took the pay of its last epoch.
- [late-moves-interfere](bug-late-moves-interfere.md): Other commands between the two runs of a late `move` upset it.
- [late-record-needs-all-three-auditors](bug-late-record-needs-all-three-auditors.md): One auditor of seven that stays off loses late records of a removed client.
- [late-record-of-removed-client](bug-late-record-of-removed-client.md): A late record was never paid once its client was removed.
- [late-return](bug-late-return.md): Providers that returned from a break later than others failed, undisputed.
- [late-under-the-tightest-cap](bug-late-under-the-tightest-cap.md): Losses and repairs were later than the cap on load required.
- [leads-without-tests](bug-leads-without-tests.md): Bugs that were noticed by reading, and now have tests.
- [leave-cannot-be-cancelled](bug-leave-cannot-be-cancelled.md): `leave --cancel` was refused too early.
- [leaver-barred-by-move](bug-leaver-barred-by-move.md): One move barred a provider from taking a leaver's copies.
- [leaver-deletes-shared-store](bug-leaver-deletes-shared-store.md): A leaver was told to delete a store that another name still needed.
- [leaver-loses-held-pay](bug-leaver-loses-held-pay.md): A provider that was retired in a split lost its held pay.
- [leaver-loses-its-flag](bug-leaver-loses-its-flag.md): A leaver's unproven row loses its flag, and then its held pay.
- [leaver-unheard-epoch](bug-leaver-unheard-epoch.md): A sound leaver lost held pay across an epoch with too few reports.
- [liar-holds-catch-up](bug-liar-holds-catch-up.md): One liar kept a restarted auditor from catching up.
- [liar-leaves-out-drawn-jobs](bug-liar-leaves-out-drawn-jobs.md): A liar could leave out the records that would be drawn.
- [liar-picks-plan](bug-liar-picks-plan.md): One liar picked the plan while the honest auditors were down.
- [liar-steers-job-draw](bug-liar-steers-job-draw.md): One liar could steer the draw of held jobs.
- [liar-vouched-for-clocks](bug-liar-vouched-for-clocks.md): One liar vouched for clocks that were a day ahead.
- [liars-fill-one-providers-rechecks](bug-liars-fill-one-providers-rechecks.md): Liars could keep one provider's losses from being marked.
- [liars-foretell-job-draw](bug-liars-foretell-job-draw.md): Liars can foretell the draw of held jobs.
- [liars-take-senders](bug-liars-take-senders.md): 32 auditors that stalled kept a change from all honest ones.
- [liars-take-turns-as-rivals](bug-liars-take-turns-as-rivals.md): Five liars kept a new client from getting any verdict.
- [link-imported-by-its-own-path](bug-link-imported-by-its-own-path.md): A link and what was imported through it displaced each other, and `publish` exposed the target.
- [listing-joins-verdicts](bug-listing-joins-verdicts.md): `ls` joined the pages of two verdicts.
- [load-on-arrival](bug-load-on-arrival.md): More than three times a provider's plan could arrive in one slot.
- [log-reader-gone](bug-log-reader-gone.md): Auditors and daemons died of SIGPIPE, and SIGHUP ended `place` unsigned.
- [log-reader-stalls](bug-log-reader-stalls.md): A stalled reader of the log froze an auditor.
- [long-jobs-outlast-their-waits](bug-long-jobs-outlast-their-waits.md): Long jobs outlasted two waits that were sized for short ones.
- [long-relay-name](bug-long-relay-name.md): A long relay name made the archive's policy unreadable.
- [loss-in-move-stays-unavailable](bug-loss-in-move-stays-unavailable.md): A copy that was deleted during a move stayed unavailable.
- [losses-and-repairs-late](bug-losses-and-repairs-late.md): Marking nearly stopped when many copies were gone, and losses and repairs were late.
- [lossy-reader-slows-all](bug-lossy-reader-slows-all.md): One reader's lossy line slowed all other readers.
- [lost-and-released-copies-read](bug-lost-and-released-copies-read.md): An auditor that came back read copies that were lost and released.
- [lost-head-forgets-folder-copies](bug-lost-head-forgets-folder-copies.md): A folder's number of copies was lost with a head, and no backup brought it back.
- [lost-input-holds-pay](bug-lost-input-holds-pay.md): A held input that was lost and dropped held all later job pay.
- [lost-module-frees-cheat](bug-lost-module-frees-cheat.md): A held cheat was paid once no auditor had the module.
- [lost-names-part](bug-lost-names-part.md): `place` reused a part of the names that had no copy left, and then no name could be recovered.
- [lost-pack-of-names](bug-lost-pack-of-names.md): One lost pack of the names held back all the others, and giving it up forgot every snapshot.
- [lost-pack-revives-a-draft](bug-lost-pack-revives-a-draft.md): Giving up a lost pack published files that had been taken back.
- [lost-read-overloads-thin-line](bug-lost-read-overloads-thin-line.md): One lost read overloaded a thin line.
- [lost-snapshot-has-a-stand-in](bug-lost-snapshot-has-a-stand-in.md): `restore --at` gave another snapshot for one that was lost.
- [lost-store-explained](bug-lost-store-explained.md): A lost store was explained by a lack of reports.
- [lowered-module-limit](bug-lowered-module-limit.md): Lowering `job_module_bytes` freed a cheat.
- [make-ups-overload](bug-make-ups-overload.md): After a break of the auditors, their make-ups failed a faultless provider.
- [many-handovers](bug-many-handovers.md): After many changes of charter, a new provider never followed the mesh.
- [many-liars-drip-modules](bug-many-liars-drip-modules.md): A hundred liars could delay a module by half an hour.
- [mapped-file](bug-mapped-file.md): `import` missed a file written through a memory mapping.
- [mapped-file-sigbus](bug-mapped-file-sigbus.md): An auditor died of SIGBUS when a mapped file was cut short or unreadable.
- [memory-by-epoch](bug-memory-by-epoch.md): An auditor's peak memory seemed to rise by about 1 MB an epoch.
- [mending-undoes-commands](bug-mending-undoes-commands.md): Mending undid moves, trimmed surplus copies, and never used a new provider.
- [messages-name-wrong-cause](bug-messages-name-wrong-cause.md): Two messages gave advice that could not be followed.
- [mirror-bulletin-goes-back](bug-mirror-bulletin-goes-back.md): A mirror replaced its bulletin with an older one.
- [mirror-cannot-open](bug-mirror-cannot-open.md): Damage to the files that a mirror opens by was never mended.
- [mirror-enters-new-auditors-folder](bug-mirror-enters-new-auditors-folder.md): One early run let a mirror into an auditor's folder.
- [mirror-in-app-site](bug-mirror-in-app-site.md): A mirror gave no proofs in a site that answers every path with its front page.
- [mirror-in-auditors-folder](bug-mirror-in-auditors-folder.md): `mirror` deleted a running auditor's verdicts.
- [mirror-into-site](bug-mirror-into-site.md): `mirror` deleted a folder named `staged` in its target.
- [mirror-never-mends](bug-mirror-never-mends.md): A mirror kept damaged files and holes, and reported nothing missing.
- [mirror-never-mends-genesis](bug-mirror-never-mends-genesis.md): `mirror --follow` never mended its genesis or explorer.
- [mirror-repeats-auditors-faults](bug-mirror-repeats-auditors-faults.md): Mirrors kept three faults that auditors had been cured of.
- [missed-admission-ignored](bug-missed-admission-ignored.md): After one admission missed a verdict, owning up no longer saved a provider.
- [missed-changes-fetched-slowly](bug-missed-changes-fetched-slowly.md): An auditor that had missed changes held up their adoption.
- [missing-auditors-fail-providers](bug-missing-auditors-fail-providers.md): Missing auditors failed providers that drop a few requests.
- [modules-dripped](bug-modules-dripped.md): Auditors that dripped modules stopped all re-runs.
- [move-by-late-verdict](bug-move-by-late-verdict.md): `move` and `repair` gave up copies by a late verdict.
- [move-fails](bug-move-fails.md): A provider that moved as the manual says could fail.
- [move-held-up-the-scenario](bug-move-held-up-the-scenario.md): A waiting move held up the rest of a scenario.
- [move-hosts](bug-move-hosts.md): Moving auditors to new machines with `archive update` stopped the mesh.
- [moved-back-before-the-network](bug-moved-back-before-the-network.md): A daemon that moved back stayed unlisted if it started before its network.
- [moved-data-never-lost](bug-moved-data-never-lost.md): Data that had moved to another disk was never admitted lost.
- [moved-duplicate-passes-for-deleted](bug-moved-duplicate-passes-for-deleted.md): A duplicate's folder that was moved passes for deleted.
- [moved-folder-undoes-drop](bug-moved-folder-undoes-drop.md): A folder of the second version that was copied at the upgrade had a dropped file uploaded again.
- [moves-wait-in-silence](bug-moves-wait-in-silence.md): Leavers and lower capacities waited with no error.
- [multipart-after-kill](bug-multipart-after-kill.md): A killed daemon left the parts of an upload in its bucket.
- [name-with-no-dot](bug-name-with-no-dot.md): A broken resolver failed every provider whose name has no dot.
- [named-server-unheard](bug-named-server-unheard.md): History was called absent without the word of the server that had it.
- [names-lose-copies](bug-names-lose-copies.md): `place --copies 1` cut all the archive's names to one copy.
- [names-with-only-stock-servers](bug-names-with-only-stock-servers.md): With only stock servers, the names were lost with the archive's folder.
- [names-without-items](bug-names-without-items.md): `place` skipped files that `archive files` lists.
- [nan-leak](bug-nan-leak.md): A module could read a raw NaN, and get an honest provider convicted.
- [network-folder-prune](bug-network-folder-prune.md): On a network folder, dropping an old verdict counted as a failed disk.
- [new-copy-counted-as-audited](bug-new-copy-counted-as-audited.md): A new copy counted as long audited.
- [newcomer-reaches-nobody](bug-newcomer-reaches-nobody.md): A newcomer counted as ready even if it could reach nobody.
- [no-take-back-while-names-unread](bug-no-take-back-while-names-unread.md): A wrong import could not be taken back while names were unread.
- [notice-taken-for-absence](bug-notice-taken-for-absence.md): A passing notice counted as the end of a mirror's history.
- [offline-looks-fresh](bug-offline-looks-fresh.md): With no server or a late verdict, `mirror` and `verdict` could report success.
- [old-address-passes](bug-old-address-passes.md): A provider whose listed address was dead passed at its old one.
- [old-changes-rot](bug-old-changes-rot.md): Damage to old changes was never mended.
- [old-clients-and-rules-3](bug-old-clients-and-rules-3.md): Clients of the first release cannot read tables of rules 3.
- [old-counts-as-ready](bug-old-counts-as-ready.md): An old build that could not sign counted as ready, and a change of roster stopped the mesh.
- [old-drop-breaks-restore](bug-old-drop-breaks-restore.md): Files dropped under the first release were listed again after the upgrade.
- [old-mesh-returns](bug-old-mesh-returns.md): After a mesh was founded anew, the old one's verdicts were accepted again.
- [old-mesh-returns-in-typescript](bug-old-mesh-returns-in-typescript.md): The TypeScript verifier accepted an old mesh again after it was founded anew.
- [old-outage-sets-pay](bug-old-outage-sets-pay.md): A provider that came back was paid by the score of its outage.
- [old-rewards-underpay-leaver](bug-old-rewards-underpay-leaver.md): The last release's `rewards` underpaid a leaver under rules 6.
- [old-rules-stay](bug-old-rules-stay.md): Upgraded meshes stayed on unsafe rules.
- [one-address-two-copies](bug-one-address-two-copies.md): One file counted as two copies.
- [one-answer-believed](bug-one-answer-believed.md): Liars kept a client on the last verdict, if its clock was slow or a cutoff had just passed.
- [one-copy-no-trial](bug-one-copy-no-trial.md): With one copy of each item, an emptied provider could never pass again.
- [one-late-round](bug-one-late-round.md): One late round of pings left passes unverified.
- [one-liar-swallows-record](bug-one-liar-swallows-record.md): One lying auditor could swallow a job's record.
- [one-server-by-name-and-address](bug-one-server-by-name-and-address.md): One server counted as two copies, by its name and by its IP address.
- [one-stall-hides-history](bug-one-stall-hides-history.md): After one stalled request, a mirror skipped all older history.
- [only-copy-never-marked](bug-only-copy-never-marked.md): Damage in a provider's only copy was never marked.
- [outage-makes-line-thin](bug-outage-makes-line-thin.md): An outage of the auditors made a fast line count as thin.
- [outage-runs-out-hold](bug-outage-runs-out-hold.md): An outage of the auditors ran out an honest provider's hold.
- [own-network-accuses](bug-own-network-accuses.md): Auditors with a broken resolver or no IPv6 failed a perfect provider.
- [own-stall-blamed-slow-providers](bug-own-stall-blamed-slow-providers.md): An auditor's own stall counted against slow providers.
- [packed-files-refused](bug-packed-files-refused.md): The search for keys refuses two kinds of harmless file.
- [packs-of-a-lost-head](bug-packs-of-a-lost-head.md): No message said how to get rid of the packs of a lost head.
- [page-names-another](bug-page-names-another.md): The page's command showed another provider's pay.
- [paid-for-lost](bug-paid-for-lost.md): New copies were paid for in place of lost ones.
- [parked-batches-and-wrong-clocks](bug-parked-batches-and-wrong-clocks.md): Wrong clocks made old reads count, and dropped sound ones.
- [part-vouches-for-disk](bug-part-vouches-for-disk.md): `import` took another disk for the first, by one file or one path.
- [passed-over-change-unlisted](bug-passed-over-change-unlisted.md): `status` saw no problem while verdicts passed over a change.
- [patrol-forgot-missing-copies](bug-patrol-forgot-missing-copies.md): Reads for bulletins met missing copies, and forgot them.
- [paused-daemon-follows-retired-keys](bug-paused-daemon-follows-retired-keys.md): A daemon whose clock had stood still could follow a retired quorum.
- [payee-skips-the-wait](bug-payee-skips-the-wait.md): A new payee got the pay of the present epoch.
- [peers-shut-out-a-source](bug-peers-shut-out-a-source.md): No read counted until a restart, once peers had shut out a source address.
- [pieces-join-versions](bug-pieces-join-versions.md): One reader of pieces joined two versions.
- [ping-rounds-after-panic](bug-ping-rounds-after-panic.md): The test of a panic in auditing failed at random.
- [place-again-sends-nothing](bug-place-again-sends-nothing.md): `place`, run again after a kill, never delivered its change.
- [place-beside-move](bug-place-beside-move.md): `place` beside `move` left items a copy short, and exited with 0.
- [place-breaks-unread-names](bug-place-breaks-unread-names.md): `place` destroyed stored names that it could not read.
- [place-eio-loses-schedule](bug-place-eio-loses-schedule.md): One failed sync during `place` called off scheduled parameters.
- [place-ignores-patience](bug-place-ignores-patience.md): `place` moved the copies of a provider that `repair` was waiting for.
- [place-slow-line](bug-place-slow-line.md): `place` gave up on sound providers on a slow uplink.
- [planner-waits](bug-planner-waits.md): Four waits of the planner.
- [poll-takes-first-head](bug-poll-takes-first-head.md): A daemon with a wrong clock took the first head that it was given.
- [pool-behind-share](bug-pool-behind-share.md): A pool behind a share had its copies admitted as lost.
- [pool-called-ntfs](bug-pool-called-ntfs.md): A Windows pool admitted copies on a missing disk.
- [pool-member-admitted](bug-pool-member-admitted.md): A pool with one disk unmounted had its copies admitted as lost.
- [port-mapping-went-stale](bug-port-mapping-went-stale.md): Port mappings went stale.
- [private-names-need-public-dns](bug-private-names-need-public-dns.md): Private names were not judged while the public DNS was lost.
- [private-zone](bug-private-zone.md): A provider can hide behind the private zone that it serves.
- [probe-of-a-lost-copy](bug-probe-of-a-lost-copy.md): One lost copy made a disputed provider look unreachable.
- [probe-on-thin-line](bug-probe-on-thin-line.md): The archive gave up on sound idle providers over a thin line.
- [proof-from-rival](bug-proof-from-rival.md): A server could remember a proof from a rival catalog.
- [provider-clock-never-admits](bug-provider-clock-never-admits.md): A daemon whose clock was an epoch slow could not own up, and was failed.
- [provider-few-descriptors](bug-provider-few-descriptors.md): Downloads used up a daemon's descriptors, and it failed.
- [provider-trusts-its-store](bug-provider-trusts-its-store.md): A provider's tools took what a store states for what it does.
- [proxy-503-counts](bug-proxy-503-counts.md): A proxy's 503 counted as an auditor's answer.
- [prune-after-hash](bug-prune-after-hash.md): `prune` deleted what `provider hash` had just listed.
- [prune-early-after-late-verdict](bug-prune-early-after-late-verdict.md): A late verdict shortened the keep time.
- [prune-foreign-copies](bug-prune-foreign-copies.md): Pruning deleted another mesh's or another provider's copies.
- [prune-leaves-unlisted-copy](bug-prune-leaves-unlisted-copy.md): Pruning could leave an item only a copy that was no longer listed.
- [prune-second-archive](bug-prune-second-archive.md): `prune` deleted the only copies of a second archive that shared the folder.
- [prune-test-shares-a-health-check](bug-prune-test-shares-a-health-check.md): The test of pruning could share a health check that began too early.
- [prune-trusts-cache](bug-prune-trusts-cache.md): `prune` deleted a last copy because a cache answered for the other holder.
- [prune-trusts-open-file](bug-prune-trusts-open-file.md): The daemon deleted last copies that nginx still had open.
- [prune-undone-drop](bug-prune-undone-drop.md): `prune` deleted copies that a change on its way had listed.
- [public-deal](bug-public-deal.md): Half of the challenges could be predicted.
- [put-back-deletes-copy](bug-put-back-deletes-copy.md): Putting a copy back deleted it in favour of a stub.
- [raise-holds-changes](bug-raise-holds-changes.md): The automatic raise held back every later change.
- [raise-lost-in-a-kill](bug-raise-lost-in-a-kill.md): A kill while a raise was signed again left the old rules.
- [ranges-behind-nginx](bug-ranges-behind-nginx.md): Behind a caching nginx, ranges gave wrong bytes.
- [rations-ran-out-for-flaky-providers](bug-rations-ran-out-for-flaky-providers.md): Many flaky providers used up the ration for trials.
- [rclone-deletes-in-doubt](bug-rclone-deletes-in-doubt.md): `rclone sync` deleted files when the gateway was in doubt.
- [rclone-saves-listing](bug-rclone-saves-listing.md): rclone saved a listing in place of a folder.
- [reaching-providers](bug-reaching-providers.md): Datagrams failed providers that connections would pass.
- [read-error-panics](bug-read-error-panics.md): One passing read error ended `import` and the service in a panic.
- [readd-new-key](bug-readd-new-key.md): A new key by `remove` and `add` took an auditor out of its seat before adoption.
- [readers-starve](bug-readers-starve.md): The gateway's readers starved each other on a slow line.
- [readers-starve-a-held-input](bug-readers-starve-a-held-input.md): The fetchers of a held input could starve each other for good.
- [ready-then-silent](bug-ready-then-silent.md): One newcomer's death after adoption stopped the mesh.
- [reboot-lets-old-daemon-back](bug-reboot-lets-old-daemon-back.md): A reboot of the new machine let a forgotten daemon list itself again.
- [reception-denies-open-port](bug-reception-denies-open-port.md): The reception's word alone unlisted an open port.
- [reception-lists-proxy](bug-reception-lists-proxy.md): The reception's word alone changed a provider's address.
- [record-cut-off](bug-record-cut-off.md): Job records that only cut-off auditors hold are never paid.
- [records-accepted-ahead](bug-records-accepted-ahead.md): Records that were accepted for a later epoch go unpaid after a change of charter.
- [records-after-failed-sync](bug-records-after-failed-sync.md): Job records that were accepted after a failed sync were lost.
- [recover-after-rival](bug-recover-after-rival.md): `recover` could not mend a folder that had signed a large rival.
- [recover-after-rotation](bug-recover-after-rotation.md): `recover` refused a backup after a new key and a new genesis.
- [recover-backup](bug-recover-backup.md): `recover` on a backup kept the backup's modes and kinds, and the next `place` stored them.
- [recover-cannot-open-folder](bug-recover-cannot-open-folder.md): `recover` failed for good on three kinds of folder.
- [recover-cut-manifest](bug-recover-cut-manifest.md): `recover` did not mend a damaged manifest.
- [recover-keeps-misplaced-lines](bug-recover-keeps-misplaced-lines.md): `recover` kept damaged lines that still decode.
- [recover-misses-unsent](bug-recover-misses-unsent.md): `recover` lost an unsent change in silence if its file was missing.
- [recover-other-mesh](bug-recover-other-mesh.md): `recover` took over another archive's folder of the same name.
- [recover-place-undoes-drop](bug-recover-place-undoes-drop.md): After `recover`, `place` listed a dropped file again.
- [recover-stale-names](bug-recover-stale-names.md): `recover` lacked names imported since the last `place`, and had those dropped since.
- [recovered-folder-guesses-copies](bug-recovered-folder-guesses-copies.md): A recovered folder guessed the number of copies.
- [refused-join-deletes-requests](bug-refused-join-deletes-requests.md): A refused join deleted unanswered requests.
- [rejoining-frees-a-use](bug-rejoining-frees-a-use.md): An invitation of one use admitted two providers.
- [rekey-twice](bug-rekey-twice.md): An auditor that lacked its new key counted as ready, and the next change stopped the mesh.
- [rekeyed-never-admits](bug-rekeyed-never-admits.md): After a change of key, a daemon admitted nothing for an hour.
- [relay-after-rotation-and-founding](bug-relay-after-rotation-and-founding.md): Relays knew no providers in a mesh founded after a change of key.
- [relay-drips](bug-relay-drips.md): One relay slowed uploads, failed jobs, or forwarded only health checks.
- [relay-drops-audited-leaver](bug-relay-drops-audited-leaver.md): After late verdicts, a relay dropped a leaver that auditors still challenged.
- [relay-forgot-roster](bug-relay-forgot-roster.md): A restarted relay forgot the roster, and failed every provider behind it.
- [relay-rate-in-debt](bug-relay-rate-in-debt.md): Readers that hung up put a relay's rate in debt.
- [relay-spoils-upload](bug-relay-spoils-upload.md): One relay made the archive give up on a provider.
- [relay-stop-fails-job](bug-relay-stop-fails-job.md): Stopping one of two relays failed a running job.
- [relays-before-rules-5](bug-relays-before-rules-5.md): One relay could fail a provider while the auditors were old.
- [relays-mark-copies-lost](bug-relays-mark-copies-lost.md): Relays got intact copies marked lost.
- [release-before-new-start](bug-release-before-new-start.md): Between `found --anew` and its start, `release` gave up only copies.
- [release-beside-move](bug-release-beside-move.md): Beside a move, release called a spare copy the only one.
- [release-by-late-verdict](bug-release-by-late-verdict.md): `release` gave up the last real copy by a verdict that it knew to be late.
- [release-hides-reports](bug-release-hides-reports.md): One release hid the reports of auditors that heard of it late.
- [release-last-good](bug-release-last-good.md): `release` gave up the last good copy without `--force`.
- [release-unadopted-assign](bug-release-unadopted-assign.md): `release` counted on an assignment that no verdict had adopted.
- [released-losses-forgotten](bug-released-losses-forgotten.md): Restarted auditors failed a provider on copies that were lost and released.
- [relisted-provider-told-to-delete](bug-relisted-provider-told-to-delete.md): A provider that was listed again was told to delete its store.
- [repair-delayed-challenges](bug-repair-delayed-challenges.md): Repair delayed a holder's answers.
- [repair-hung-original](bug-repair-hung-original.md): One imported file on a hung disk stopped all repair.
- [repair-refilled-an-emptied-provider](bug-repair-refilled-an-emptied-provider.md): Repair refilled a provider that a move had just emptied.
- [repairs-late](bug-repairs-late.md): Copies that were put back stayed lost for many epochs.
- [repeated-join-undoes-requests](bug-repeated-join-undoes-requests.md): A repeated join undid later requests.
- [replaced-file-length](bug-replaced-file-length.md): Anyone could learn the length of the file that had replaced a hashed one.
- [replaced-stays-lost](bug-replaced-stays-lost.md): Lost copies that were released and placed again stayed lost.
- [replay-takes-room](bug-replay-takes-room.md): Replayed job records took half of an epoch's room.
- [report-dropped-while-provider-is-off](bug-report-dropped-while-provider-is-off.md): A report of damage was dropped while its provider was off.
- [requests-of-providers](bug-requests-of-providers.md): Bugs in granting providers' requests.
- [rerun-leaves-unsent](bug-rerun-leaves-unsent.md): `add`, `remove` and `drop`, run again after a kill, hid their unsent change.
- [resent-record](bug-resent-record.md): Anyone who resent one job record filled an auditor's disk.
- [reset-before-accept](bug-reset-before-accept.md): A caller's reset could end a server under Wine.
- [restart-at-new-charter-emptied-bulletin](bug-restart-at-new-charter-emptied-bulletin.md): A restart at a new charter emptied the bulletin.
- [restart-confirmed-a-jump](bug-restart-confirmed-a-jump.md): Restarts confirmed a jump of the clocks.
- [restart-disowns-admission](bug-restart-disowns-admission.md): A restarted daemon disowned its own admission.
- [restarted-relay-needs-auditors](bug-restarted-relay-needs-auditors.md): A relay that restarted while the auditors were down forwarded nothing.
- [restarts-lifted-flaky-suspensions](bug-restarts-lifted-flaky-suspensions.md): A rolling restart lifted flaky suspensions.
- [restarts-prolong-lost-state](bug-restarts-prolong-lost-state.md): Restarts prolonged lost state.
- [restoration-blocked](bug-restoration-blocked.md): One liar kept repaired copies lost for good.
- [restore-alters-modes](bug-restore-alters-modes.md): Restoring in place changed the modes of what was there.
- [restore-beside-change](bug-restore-beside-change.md): `restore` failed if another command signed a large change as it began.
- [restore-by-checksum](bug-restore-by-checksum.md): A restore that skipped unchanged files and kept no times went unnoticed.
- [restore-cannot-read-its-own](bug-restore-cannot-read-its-own.md): A second `restore` failed on files that the first had made.
- [restore-confirms-stub](bug-restore-confirms-stub.md): The daemon confirmed a file that it had never verified.
- [restore-is-not-the-import](bug-restore-is-not-the-import.md): `restore` gave a folder that never existed, or nothing.
- [restore-mixes-deleted-folder](bug-restore-mixes-deleted-folder.md): `restore` of a deleted folder mixed old files into a newer subfolder.
- [restore-mixes-folders-by-case](bug-restore-mixes-folders-by-case.md): Restore mixed two folders whose names differ only in case.
- [restore-modes-and-times](bug-restore-modes-and-times.md): `restore` dropped the sticky bit, widened a file with an ACL, and wrapped far dates.
- [restore-over-new-file](bug-restore-over-new-file.md): `restore` overwrote files without `--overwrite`.
- [restore-part-file](bug-restore-part-file.md): `restore` gave a truncated file if an unfinished read of it had been imported.
- [restore-reopens-files](bug-restore-reopens-files.md): A restore in place opened files to more users.
- [restore-replaces-saved-file](bug-restore-replaces-saved-file.md): A file that was saved during a restore was destroyed.
- [restore-short-names](bug-restore-short-names.md): On Windows, a restore could mix a folder with the one whose short name it has.
- [restore-skips-the-stamp](bug-restore-skips-the-stamp.md): A restore that skipped the stamp gave an epoch two roots.
- [restore-slow-line](bug-restore-slow-line.md): `restore` and `repair` lost files to their own parallel reads on a slow line or a rate-limited holder.
- [restore-through-hard-link](bug-restore-through-hard-link.md): `restore` changed, merged and split hard links.
- [restore-through-link](bug-restore-through-link.md): `restore --overwrite` put old files over the newest, through a link.
- [restored-quorum-signed-again](bug-restored-quorum-signed-again.md): Restored and emptied auditors signed a final epoch again.
- [retire-during-place](bug-retire-during-place.md): `place` beside `retire` reported copies that were never listed.
- [retired-key-admits](bug-retired-key-admits.md): A provider's retired key and one liar marked all its copies lost.
- [retired-keys](bug-retired-keys.md): Retired keys misled clients that could have told.
- [retired-roster-by-epoch](bug-retired-roster-by-epoch.md): Retired auditors misled a client that had followed the handover.
- [retired-too-early](bug-retired-too-early.md): Relays dropped a retired provider that was still challenged.
- [retry-waits-for-uploads](bug-retry-waits-for-uploads.md): In `repair` and `place`, the retry of a starved transfer waited for whole uploads.
- [returning-provider-ranks-last](bug-returning-provider-ranks-last.md): A provider that came back got no reads for 15 hours.
- [rewards-after-keep](bug-rewards-after-keep.md): A lead that `rewards` silently drops held pay whose verdicts have expired.
- [rewritten-copies-never-shrink](bug-rewritten-copies-never-shrink.md): A lower capacity never moved copies that had once been hashed.
- [right-clocks-blamed](bug-right-clocks-blamed.md): With one auditor down and one clock slow, the right clocks were called wrong.
- [rival-freeze](bug-rival-freeze.md): Two rival changes and one auditor down froze all adoption.
- [rival-handover](bug-rival-handover.md): Retired keys could stop a new client, or mislead a command with a slow clock.
- [rival-import-loses-dropped-bytes](bug-rival-import-loses-dropped-bytes.md): An import that was set aside lost each file whose bytes had ever been dropped.
- [rivals-that-no-seal-names](bug-rivals-that-no-seal-names.md): Rival chains that too few seals named froze adoption.
- [roots-notes-stay](bug-roots-notes-stay.md): A restore by root left notes of damage that nobody could clear.
- [roster-strands-client](bug-roster-strands-client.md): A client that had checked the handover was stranded when the whole roster was replaced.
- [rotate-keeps-old-names](bug-rotate-keeps-old-names.md): After `rotate-key` and a `place` that succeeded, the retired key still read the names.
- [rotated-key-looks-foreign](bug-rotated-key-looks-foreign.md): After a rotation and a new founding, a store seemed shared.
- [round-waits-for-slowest](bug-round-waits-for-slowest.md): One slow copy stopped all other repair.
- [rules-go-down](bug-rules-go-down.md): The rules in force could still be lowered.
- [rules-held-in-silence](bug-rules-held-in-silence.md): A choice of older rules was kept in silence, and lost by `recover`.
- [same-key-new-address](bug-same-key-new-address.md): Two auditors that kept their keys and moved to new addresses stopped the mesh.
- [samples-cleared-losses](bug-samples-cleared-losses.md): Samples and a provider's word cleared proved losses.
- [samples-proved-copies](bug-samples-proved-copies.md): Samples and age let a release leave only rotten copies.
- [samples-starve-claims](bug-samples-starve-claims.md): A backlog of sampled re-runs kept a caught cheat from being barred.
- [search-and-word-ended-early](bug-search-and-word-ended-early.md): A search or the archive's word still allowed a second root.
- [search-by-old-roster](bug-search-by-old-roster.md): A new client took an old verdict for the latest.
- [search-cut-short](bug-search-cut-short.md): A stale answer, or a slow one, kept auditors and clients from the newest verdict.
- [second-leave-says-delete](bug-second-leave-says-delete.md): A second leave told a volunteer to delete its only copies.
- [sender-chose-the-certificate](bug-sender-chose-the-certificate.md): A restored auditor guessed which certificate its peer needed.
- [server-redirects](bug-server-redirects.md): A chosen server could redirect a client to any address.
- [service-confirmed-its-own-jump](bug-service-confirmed-its-own-jump.md): The service confirmed a jump of the clocks that it shared.
- [service-follows-a-thief](bug-service-follows-a-thief.md): The service fetched a thief's changes, and the owner could not undo them.
- [service-starts-empty](bug-service-starts-empty.md): The manual had each auditor throw its state away.
- [service-uploads-beside-place](bug-service-uploads-beside-place.md): The service uploaded new files while `place` did.
- [service-waited-with-an-old-folder](bug-service-waited-with-an-old-folder.md): A service with an old folder never ended a long outage.
- [settings-misread](bug-settings-misread.md): Settings that were read in another way than they were meant.
- [shared-port](bug-shared-port.md): A neighbour's datagrams failed a faultless provider.
- [short-of-processor](bug-short-of-processor.md): A mesh that was short of processor time stopped finalizing.
- [short-queue-stalls-tunnels](bug-short-queue-stalls-tunnels.md): Downloads stalled a relay's tunnel on a thin line with a short queue.
- [short-reads-fill-the-line](bug-short-reads-fill-the-line.md): Restores of small files, and floods of short reads, failed a provider.
- [silence-taken-for-proof](bug-silence-taken-for-proof.md): Restored or emptied auditors signed final epochs again.
- [skipped-name-revives-files](bug-skipped-name-revives-files.md): Files came back after a pipe, socket or key had taken their name.
- [slight-refusals](bug-slight-refusals.md): Probes missed a NAT table that refused a few connections.
- [slow-clock-counts-as-ready](bug-slow-clock-counts-as-ready.md): An auditor with a wrong clock counted as ready for a change of roster.
- [slow-clock-cuts-walks](bug-slow-clock-cuts-walks.md): With a slow clock, one stale server kept a client on an old verdict.
- [slow-clock-freezes-adoption](bug-slow-clock-freezes-adoption.md): A clock that was over 10 s slow froze adoption.
- [slow-holder-never-repaired](bug-slow-holder-never-repaired.md): Items whose last holder had a thin uplink were never repaired.
- [slow-holder-shields-cheat](bug-slow-holder-shields-cheat.md): An honest holder's limit on downloads shielded a cheat from every re-run.
- [slow-recovery](bug-slow-recovery.md): Auditors take minutes to read fully again after an overload.
- [slow-seal-freezes-adoption](bug-slow-seal-freezes-adoption.md): A slow seal froze adoption, and got an undone change adopted.
- [small-faults-of-relays-and-routers](bug-small-faults-of-relays-and-routers.md): Four small faults of relays and routers.
- [small-faults](bug-small-faults.md): Small faults that were seen once.
- [small-file-resumed](bug-small-file-resumed.md): A small file could be resumed into its replacement.
- [small-jump-ends-epochs](bug-small-jump-ends-epochs.md): Clocks that jumped a little ahead ended epochs that had not passed.
- [small-open-faults](bug-small-open-faults.md): Two small faults of the archive's commands that are open.
- [snapshot-under-wrong-clock](bug-snapshot-under-wrong-clock.md): A snapshot made under a clock that was behind stood for every date since.
- [soak-test-stall](bug-soak-test-stall.md): The soak test took a stall for a leak.
- [sound-parts-refused](bug-sound-parts-refused.md): Daemons refused the sound parts of damaged copies.
- [source-cannot-reach-peers](bug-source-cannot-reach-peers.md): No read counted if the source addresses could not reach the peers.
- [split-fails-small-side](bug-split-fails-small-side.md): A split failed sound providers that more than `f` auditors still had.
- [sshfs-inodes](bug-sshfs-inodes.md): `import` refused an sshfs share that was only remounted.
- [stale-charter](bug-stale-charter.md): Clients and daemons went by a charter that was an epoch old.
- [stale-folder](bug-stale-folder.md): An out-of-date folder restored an old tree, and founded anew without newer items, in silence.
- [stale-folder-answers](bug-stale-folder-answers.md): Commands that only read an out-of-date folder gave wrong answers in silence.
- [stalled-body](bug-stalled-body.md): A stalled upload that an auditor meant to refuse was never answered or cut.
- [start-again-phantom-copies](bug-start-again-phantom-copies.md): Starting again turned assigned copies into finished ones.
- [starting-again-undoes-drops](bug-starting-again-undoes-drops.md): Starting again from a backup published dropped files.
- [starved-fetcher-gives-up-the-line](bug-starved-fetcher-gives-up-the-line.md): A fetcher that won a narrow line gave it up after one turn.
- [state-on-another-disk](bug-state-on-another-disk.md): The daemon wrote its state to a disk that was not its own.
- [status-hid-items](bug-status-hid-items.md): `repair status` passed over items in trouble.
- [status-ignores-stopped-bulletins](bug-status-ignores-stopped-bulletins.md): `status` exited with 0 while bulletins had stopped.
- [steady-jobs-swamp-a-holder](bug-steady-jobs-swamp-a-holder.md): Steady jobs on a slow sole holder swamp its line with re-runs.
- [stock-other-size](bug-stock-other-size.md): A stock copy of the wrong size passed.
- [store-on-two-file-systems](bug-store-on-two-file-systems.md): Uploads failed if `v1/items` or `v1/trees` was another file system.
- [stored-certificates-needed-a-session](bug-stored-certificates-needed-a-session.md): An auditor that started on a full disk hid its stored certificates.
- [stored-verdict-bars-the-word](bug-stored-verdict-bars-the-word.md): A verdict that the archive had noted barred every word.
- [strangers-alike](bug-strangers-alike.md): Floods from a client's own address, and names under a retired key.
- [stray-head-spins](bug-stray-head-spins.md): A stray file in the TypeScript verifier's folder made `latest()` loop for ever.
- [stray-item-proves-disk](bug-stray-item-proves-disk.md): A stray item, or an empty disk, passed for a disk inside the store.
- [submit-skips-sitting-roster](bug-submit-skips-sitting-roster.md): `submit` exited with 0 without asking any auditor in office.
- [submit-slow-line](bug-submit-slow-line.md): `submit` could not deliver a change over a slow uplink, however often it was run.
- [swapped-fans-lost](bug-swapped-fans-lost.md): Disks that swapped places inside the store had their copies admitted lost.
- [table-put-back-was-not-served](bug-table-put-back-was-not-served.md): A table that was put back was not served, if every auditor had found it damaged.
- [taken-back-import-is-listed](bug-taken-back-import-is-listed.md): Taking back an interrupted import made its files public.
- [test-meshes-starved](bug-test-meshes-starved.md): The tests of real meshes failed now and then.
- [the-service-forgot-what-was-wanted](bug-the-service-forgot-what-was-wanted.md): The service forgot what the archive wanted.
- [three-hundred-auditors](bug-three-hundred-auditors.md): With 300 auditors, good providers and jobs failed.
- [torn-tail](bug-torn-tail.md): A plain power cut stopped a mesh with a bare quorum.
- [tree-first-byte](bug-tree-first-byte.md): A tree file with a wrong first byte was never built again.
- [trial-stops-line](bug-trial-stops-line.md): A slow read held the whole line.
- [trials-overload-thin-lines](bug-trials-overload-thin-lines.md): Trials overloaded very thin lines.
- [true-claims-went-last](bug-true-claims-went-last.md): True claims went last, and a first loss's votes lost their room.
- [truncated-not-admitted](bug-truncated-not-admitted.md): A daemon did not own up when reads found its copies cut short.
- [ts-drip](bug-ts-drip.md): A dripping server held the TypeScript verifier.
- [ts-goes-back](bug-ts-goes-back.md): The TypeScript verifier's `latest()` went back to an older epoch.
- [ts-takes-bad-genesis](bug-ts-takes-bad-genesis.md): The TypeScript verifier took geneses that Go refuses.
- [tunnel-confirms-admission](bug-tunnel-confirms-admission.md): A tunnel's 404 confirmed a forgotten daemon's admission.
- [two-worlds](bug-two-worlds.md): Wrong answers that no rule can wholly put right.
- [unanswered-lookups-cached](bug-unanswered-lookups-cached.md): An outage of the resolver was cached for a day.
- [unaudited-in-repair](bug-unaudited-in-repair.md): A provider under repair was hardly challenged, so it passed while down.
- [unavailable-never-replaced](bug-unavailable-never-replaced.md): A provider's last copies, once unavailable, were never replaced.
- [unavailable-never-rewritten](bug-unavailable-never-rewritten.md): With no spare provider, an unavailable copy was never mended.
- [unlisted-acl](bug-unlisted-acl.md): A file whose attributes could not be listed was restored open to its group.
- [unlisted-damage-forgotten](bug-unlisted-damage-forgotten.md): The daemon forgot the damage of a copy that was not listed yet.
- [unmarked-inventory](bug-unmarked-inventory.md): `drop PATH` gave up an item that an inventory of the first three releases had listed.
- [unmount-in-upload](bug-unmount-in-upload.md): A bare mount point passed for the store, so confirmed uploads vanished and intact copies were admitted lost.
- [unmounted-admitted](bug-unmounted-admitted.md): The copies on an unmounted or swapped disk were admitted lost.
- [unmounted-fan-lost](bug-unmounted-fan-lost.md): Copies on an unmounted disk inside `v1/items` were admitted lost.
- [unreachable-keeps-passing](bug-unreachable-keeps-passing.md): A dead provider at an IPv6 address passed for good.
- [unread-heads-prune-catalog](bug-unread-heads-prune-catalog.md): Heads that could not be read for a moment cost kept verdicts their catalog.
- [unreadable-block](bug-unreadable-block.md): A copy with an unreadable block kept passing.
- [unreadable-items-delay-repair](bug-unreadable-items-delay-repair.md): Items that could not be read held up the repair of all others.
- [unreadable-verdict-loses-state](bug-unreadable-verdict-loses-state.md): An unreadable verdict was taken for lost state.
- [unseen-line](bug-unseen-line.md): Downloads failed a provider on Windows, or behind a proxy.
- [unsigned-heads-fill-memory](bug-unsigned-heads-fill-memory.md): Unsigned heads grew a starting auditor by about 40 MB for each liar.
- [unwritable-state-goes-back](bug-unwritable-state-goes-back.md): A daemon or relay on a read-only disk went back after a restart.
- [update-replaces-record](bug-update-replaces-record.md): An update dropped the terms that its record left out.
- [upgrade-raises-copies](bug-upgrade-raises-copies.md): An upgrade raised the archive's number of copies.
- [upgraded-folder-becomes-link](bug-upgraded-folder-becomes-link.md): A folder that the second version had imported kept its old files once it became a link.
- [v1-kind-change](bug-v1-kind-change.md): After an upgrade from the first version, `restore` left out the newest files in silence.
- [values-fill-memory](bug-values-fill-memory.md): Liars could grow an auditor's memory with each round.
- [verified-head-forgotten](bug-verified-head-forgotten.md): A restored auditor forgot a head that it had verified.
- [version-2-drops-and-links](bug-version-2-drops-and-links.md): Manifests of version 2: a dropped name came back, and a folder outlived its link.
- [void-admission-hides-loss](bug-void-admission-hides-loss.md): With one liar, a provider that had deleted most of its copies passed for good.
- [void-claim-delays-loss](bug-void-claim-delays-loss.md): One liar delayed a loss by four epochs.
- [void-votes-delay-losses](bug-void-votes-delay-losses.md): Votes in void batches left deleted copies unmarked for epochs.
- [voided-records-stay](bug-voided-records-stay.md): Log files that were written under a clock far ahead stayed until that time.
- [waiting-auditors-serve-nothing](bug-waiting-auditors-serve-nothing.md): Auditors that waited for the archive's word served no verdict.
- [webhook-drops-failure](bug-webhook-drops-failure.md): The webhook never told of a failure that ended while its server was down.
- [webhook-said-ok-while-down](bug-webhook-said-ok-while-down.md): The webhook said "ok" about a provider that was down.
- [whole-copy-stays-lost-at-daemon](bug-whole-copy-stays-lost-at-daemon.md): A whole copy stayed lost at a daemon that does not withdraw.
- [wine-fails-to-start](bug-wine-fails-to-start.md): Wine failed to start now and then.
- [wiped-called-outage](bug-wiped-called-outage.md): A wiped provider looked like an outage.
- [wiped-stays-failed](bug-wiped-stays-failed.md): A wiped provider that owned up stayed failed, and never got its copies back.
- [withholder-keeps-jobs-and-pay](bug-withholder-keeps-jobs-and-pay.md): A provider that withheld its inputs kept its jobs, and a cheat its first pay.
- [word-for-forgotten-verdicts](bug-word-for-forgotten-verdicts.md): The archive gave its word for a verdict that was not the last.
- [word-forgotten-at-restart](bug-word-forgotten-at-restart.md): After a restart, an auditor asked again for a word that it had been given.
- [wrong-share-after-upgrade](bug-wrong-share-after-upgrade.md): The first import after an upgrade took another share for the imported one.
- [zero-key-at-a-relay](bug-zero-key-at-a-relay.md): A relay admitted a login with no key.
