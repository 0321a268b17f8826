# Journal: decisions

<!-- Written by `go test ./journal -update`. -->

- [Homes at one address share a cap that falls](a-cap-for-each-address.md)
- [Absence is not loss](absence.md)
- [Addresses stay in the catalog, and a line is slow until it is measured](addresses-and-thin-lines.md): Private names are refused, an address that is found automatically needs a relay, and newcomers begin at the lowest rate of trials.
- [Tendermint's rules, with no proposer in the first round](agreement.md): Tendermint's rules, with no proposer in the first round. *Its later rounds are superseded by [spread-then-vote](spread-then-vote.md).*
- [Alarms and trials](alarms-and-trials.md)
- [Counting served challenges as batches arrive](answers-in-the-draft.md)
- [Signing, delivering and repairing from the archive](archive-changes.md): The archive applies a change with the auditors' code before it signs, and uploads before it lists.
- [The archive is several packages](archive-packages.md)
- [Copies go from provider to provider](assignments.md)
- [Auditing as a step function, and its simulation](audit-simulation.md): Auditing is a step function, with a simulation of its own.
- [How a batch stores its outcomes](batch-coding.md): A batch lists its unusual outcomes as Rice-coded stretches, and only counts the runs that have ended.
- [Batches, or gossip of single signed records](batches-or-gossip.md): An auditor pushes one signed batch a slot to all, and gossips no single records.
- [Batches are mapped from files over the heap](bounded-memory.md): Batches and the last table are mapped from files over the heap.
- [Bulletins: sign any list that the reports permit](bulletin-agreement.md)
- [How a client gets the newest bulletin](bulletins-at-the-client.md)
- [Downloads give way to small reads](busy-providers.md): Downloads give way to small reads, on the disk and on the uplink.
- [An auditor accepts a job record only with room to carry it](carrying-records.md)
- [Copy-on-write trees in immutable files for the catalog](catalog-storage.md): The catalog is copy-on-write trees in immutable files.
- [Challenges use a bare socket, and reset it](challenge-connections.md): Challenges use a bare socket, not `net/http`, and reset it. *Now the ordinary read, one of the paths in [challenge-path](challenge-path.md).*
- [A challenge costs 22 to 23 µs, mostly by waking less](challenge-cost.md): From 27 to 23 µs a challenge, by waking the runtime less and touching less memory.
- [Challenges go by datagram, and a secret sample does not](challenge-path.md): With short epochs challenges went by datagram, and a secret sample did not. [That has ended](../bugs/auditing/reaching-providers.md).
- [The history checker bounds late returns by what the proxy logged](checking-late-returns.md)
- [Choosing the number of copies and the patience](choosing-the-defaults.md)
- [CI in under twenty minutes](ci-in-twenty-minutes.md): The suites that wait for epochs now wait side by side, longest first, and their compilers run in the first phase.
- [Keeping votes on claims linear in auditors](claim-budget.md): The mesh has a fixed budget of batches with claims, and a few auditors claim first.
- [Claims are spelled out, and votes on them are bits](claims-and-votes.md): Claims about copies and jobs are spelled out, and votes on them are bits. *Who rechecks, and how many votes decide, is superseded by [recheck-budget](recheck-budget.md).*
- [Splitting the commands, the provider and the auditor into packages](cli-provider-auditor-packages.md)
- [Slowing clients down while an epoch closes](client-floods.md): Clients are slowed down while an epoch closes.
- [Attacks in combination: ask less, and read less](combined-attacks.md): Requests are rationed, and a peer that sends what nobody asked for is left unread.
- [Our agreement against embedded CometBFT](cometbft.md): Our own agreement stays, after a race with embedded CometBFT.
- [A result is confirmed by providers drawn at random, and one more after any failure](confirmed-jobs.md)
- [Contests are called once, for the last slot, from two counts a provider](contests.md): Contests are called once, for the last slot, from two counts a provider. *Its timing is superseded by [load](load.md).*
- [Hosting the protocol machine](daemon-host.md): One queue holds effects behind a sync, and a failed write is handled like a crash.
- [Halving what a challenge costs the daemon](daemon-speed.md): Fewer wake-ups and less hashing halve a cached challenge, and a repeated download is not verified again.
- [Dealing copies out among the auditors](dealing-copies.md)
- [Rounds that a winning liar divides](divided-rounds.md): A winning liar needs news to divide a vote, and a failed round waits for a quorum only twice.
- [Comparing holdings before cutoff](drafts-before-cutoff.md)
- [Drawing from 36 million copies](draw.md): Draws are made in groups, so that their cache misses overlap.
- [A copy is asked for until chance cannot explain its failures](evidence-of-loss.md)
- [The explorer's first view needs one certificate and one row](explorer-first-view.md)
- [Liars could fail rounds that they lose](failed-rounds.md): Rounds start with a quorum, and proposers repeat what a quorum sought, so liars cannot keep failing rounds. *Superseded by [spread-then-vote](spread-then-vote.md).*
- [Which layouts a folder believes](false-layouts.md): A folder believes a layout only if it has read the item through it. `import` lists the items that `place` must see stored, and the folder keeps 16 bytes for each layout that it has read.
- [Fetching a missing batch once, when liars claim to have it](fetching-past-liars.md): A missing batch is asked of one more peer for each that lets it down.
- [A deposit is checked whole, and the report says only what was seen](fixity.md)
- [A daemon follows one signed head](following-one-head.md)
- [A gateway for HTTP and S3](gateway.md)
- [Scoring a bad day before its cutoff](guessing-before-cutoff.md)
- [Checking the promises while the mesh changes](history-changes.md): The checker follows changes of roster, parameters and catalog.
- [Checking the promises from outside](history-checker.md): Separate code checks the promises from outside.
- [Holders that a thief chose](holders-that-a-thief-chose.md): Once a theft is undone, neither `place` nor repair prefers a stripe that the stolen key listed. Before that, nothing tells a thief's true stripe from a depositor's, and the bug stays open.
- [Winning tickets show that an auditor read what it reports](idle-auditors.md)
- [Ways to agree on an input set](input-set-survey.md): Survey of ways to agree on an input set. We take the union of seals.
- [From a test's outcome to a penalty](inspection-rule.md)
- [A result is wrong only if no engine that a provider may use gives it](job-engines.md): Modules are compiled only on amd64, and a result is wrong only if neither engine gives it.
- [Input files and large outputs need no new record format](job-files-and-outputs.md)
- [Job inputs go to disk first, and pass between auditors](job-inputs.md)
- [A job's files travel as its module does](job-manifests.md): A manifest stands where the module's hash stood, and files are cut into parts that auditors keep and pass on.
- [A module is sent once, and starts in under a millisecond](job-modules.md)
- [Held job pay waits for re-runs of jobs that the verdict draws](job-pay-waits.md)
- [The client countersigns a job's record, and names the epoch that pays it](job-records.md)
- [Modules are rewritten before wazero runs them](job-sandbox.md): Modules are rewritten before wazero runs them, so that re-runs are exact.
- [A journal of the changes that each command signs](journal-of-signed-changes.md)
- [Keys and hashes](keys.md): Three keys from one seed, ZIP 215, and a BLS library in pure Go.
- [Knock, and count a refusal at once](knocks-and-refusals.md)
- [Simulating 40,000 providers with real proofs](laboratory.md): 40,000 providers are simulated, with real proofs.
- [Acting on a large loss](large-losses.md)
- [Splitting large types, and which libraries replace our code](large-types-and-libraries.md)
- [From the certificate to the client](last-hop.md): Clients stop searching for a verdict that is not out yet, and get their row with it.
- [What makes an auditor late](late-auditors.md): Clients get only the processor time that auditing can spare. A stall that looked like a clock jump.
- [A late job goes to a second provider, and the first may still finish](late-jobs.md)
- [A job's record is kept until a verdict counts it](late-records.md): A record is kept until a verdict counts it, and may count two epochs late.
- [Held pay of a provider that leaves](leaving-with-held-pay.md): The last reports settle the held pay of a provider that is retired or emptied.
- [What liars and hogs could still take](limits.md): Full queues drop answers before connections, reconnecting has a price, and job places are taken back.
- [New connections prove the link, and an overloaded auditor reads less](link-probes.md)
- [The resolver is part of the link, and IPv4 is a requirement](link-resolver.md)
- [One rule for an auditor's own trouble](link.md): A challenge counts only if the link to peers was proven around it, whatever it met.
- [At most three reads a run, and contests over the whole epoch](load.md): At most three reads a run in a slot, and contests over the whole epoch.
- [Spare reads lengthen a contest](long-contests.md): Spare reads lengthen a contest, and what the cap on load still costs.
- [A loss stops the draws, and a provider may own up](lost-copies.md): From rules 7 on, [statements](unserved-copies.md) replace admissions and withdrawals.
- [How a daemon knows that a grant stands](lost-grants.md)
- [Version 4 of the manifest has a checksum on each line](manifest-checksums.md)
- [Importing and placing millions of files](millions-of-files.md): Import merges two sorted streams, and small uploads go 64 at a time.
- [Running a mirror again](mirror-again.md)
- [A model small enough to check in full](model-check.md): The model is small enough to check in full.
- [Keeping the names in the mesh](names-in-the-mesh.md): The manifest is stored as encrypted items, which the key and the genesis can find.
- [One gate for what leaves the machine](one-gate.md)
- [One history of names](one-history-of-names.md)
- [A verdict that one auditor alone has](one-holder.md): Catching up asks the auditor that claims a verdict, since it may be the only one with it.
- [One judge of how well an item is stored](one-judge.md)
- [One planner, and one test for every release](one-planner.md)
- [All reads of stripes share one queue](one-queue-for-reads.md): Requests and spare cells go to the read that has waited longest, and a slow holder is not replaced while the reader's own line is full.
- [One runner, and one judge](one-runner.md): meshlab runs every scenario, and the checker judges every run.
- [One screen for the archive](one-screen.md)
- [One debt for each provider ends an overload](overload.md): An overload on the datagram path never ended. One debt for each provider bounds all repeated work.
- [A reader's own faults, and answers that are not about the item](own-faults-in-reads.md): A reader's own faults, and answers that are not about the item, are not charged to a provider.
- [Telling the providers' silence from the auditor's deafness](own-trouble.md): An auditor that may be deaf reports "not asked", and blames nobody. *Superseded by [link](link.md).*
- [Pass or fail: contests, rule 2 and rewards](pass-or-fail.md): How contests, rule 2 and rewards fit around the 10% line. *Partly superseded by [rules-3](rules-3.md) and [load](load.md).*
- [No affordable sample protects a paused daemon](paused-tracker.md)
- [Pay for what was seen](pay-for-what-was-seen.md)
- [One TLS connection a pair, with two lanes](peer-transport.md): Each pair of auditors has one TLS connection, with two lanes.
- [When the peers come back before the providers](peers-before-providers.md): Widespread silence on the return from a break is only disputed.
- [Private folders have names of their own, and only the root says who reads them](private-folders.md)
- [Twelve epochs of audits prove a copy](proof-by-audits.md)
- [Only proof marks a copy lost](proof-of-loss.md)
- [What it costs to simulate 40,000 providers](provider-farms.md): Simulated providers answer from one loop, and are spread over farms by load.
- [The daemon's page, and earnings and good copies in the explorer](provider-page.md)
- [One store layout for folders, buckets and stock servers](provider-store.md): One store layout serves folders, buckets and stock servers.
- [Providers join, move and leave by signed requests](providers-ask-for-themselves.md)
- [A provider sees to its own pay for jobs](providers-repeat-records.md)
- [Pruning a provider's store](pruning.md): A provider deletes a copy only once it is released, and after reading the item from another holder.
- [A published path names one content for good](published-paths.md)
- [A quick check, and a shorter CI](quick-tests.md)
- [Reading from several holders](reading-from-several.md): A read uses several holders, and races one that is slow.
- [Reading stripes](reading-stripes.md)
- [Reads without searching](reads-without-searching.md)
- [Rebuilding stripes](rebuilding-stripes.md)
- [Rechecks within a tenth of the plan](recheck-budget.md): Rechecks go in waves, within a tenth of the plan. *Its test is superseded by [evidence-of-loss](evidence-of-loss.md), and its waves by [spending-rechecks](spending-rechecks.md).*
- [An append-only log for the auditor's records](record-log.md): The auditor's records go in an append-only log.
- [What an auditor believes at start-up, and about its clock](recovery-and-clocks.md)
- [Reading a provider through relays that nobody trusts](relays-reading.md)
- [One tunnel for challenges, and a connection for each transfer](relays-tunnel.md)
- [Tests that pass on 2 cores and on 32](reliable-tests.md): Scenarios stretch time on a small machine, and each flaky test had a cause.
- [Removing the datagram path, and freezing the experiments](removing-datagrams.md)
- [Repair's speed](repair-speed.md)
- [A repeated cheat is barred for four times as long each time](repeated-bars.md)
- [False reports of damage](reports-of-damage.md): Senders' networks share the reads, so a flood cannot starve a true report.
- [What an auditor or the archive may believe of its own disk and clock](restarts-and-clocks.md)
- [A revocation spares the changes that another key has built on](revocation-spares-other-keys.md)
- [Calling the roll](roll-call.md): Unusual silence stands only if a quorum answers a call. Hearing peers is not enough. *Superseded by [link](link.md).*
- [A root key stays offline, and working keys can destroy nothing](root-and-working-keys.md): The root is a recovery phrase. Auditors hold working keys to rights and daily limits, a revocation needs no place in the chain, and one command undoes a theft.
- [Changes that could stop the mesh](roster-and-rivals.md): A roster waits until a quorum of it is ready, and of two rival changes the adopted one wins.
- [Timers against the slowest attacks on agreement](round-timers.md)
- [Rules 3: judging only on more than liars could say](rules-3.md): Judgement needs more than liars could say, and pay waits for evidence.
- [Rules 5 stand beside frozen rules 1 to 4](rules-5.md)
- [Rules 8 bound statements, and keep them through outages](rules-8.md): Auditors carry a bounded number of copies, a verdict lists a bounded number, and a skip does not run out while no statement can get through.
- [Rules are signed only if a quorum says that it knows them](rules-need-a-quorum.md)
- [A sample confirms an alarm before all auditors read](sampled-trials.md)
- [Who gets a pause when there are too few](scarce-pauses.md)
- [Scheduling parameters without holding up repairs](scheduled-parameters.md): A later change may name an earlier epoch, so a schedule holds up no repair.
- [A verdict in 0.3 s on a bad day](scoring-ahead.md): Batches are scored as they arrive, so claims and votes add little to the close.
- [Computing a verdict in 0.3 s](scoring-speed.md): Scoring a full epoch on one core. *Continued in [scoring-ahead](scoring-ahead.md).*
- [Scoring a day with statements, and scoring it twice](scoring-statements.md): Statements made a verdict three times as dear as the benchmark's bad day. It now takes 0.25 s instead of 0.85, and the bad day 0.2 instead of 0.3.
- [The daemon reads its whole store once a month](scrubbing.md)
- [Seals as differences, and proposals that are rarely sent](seals-as-differences.md): Seals travel as differences, and proposals are rarely sent.
- [Searching compressed data to its end](searching-compressed-data.md)
- [Searching in waves](searching-in-waves.md): A command asks all the auditors that it must hear at once, and reads the names meanwhile. It hears as many as before, and waits as long for each.
- [A second verifier, written from the protocol pages](second-verifier.md): A second verifier, written from the protocol pages, tests those pages.
- [The tests of steady jobs run in lockstep](seeded-steady-jobs.md)
- [Serving 100,000 clients](serving-many-clients.md)
- [Serving proofs](serving-proofs.md): Proofs are built from the mapped file, with nothing decoded ahead.
- [Reading settings as they were typed](settings.md): A setting is read as it was typed, never through a number.
- [One hung disk of several](several-disks.md): Each disk has its own lanes, found without touching it, so one that hangs holds up no other.
- [A client waits at seven auditors, from before the cutoff](several-waits-before-the-cutoff.md)
- [How heads share the history of the names](shared-history-of-the-names.md)
- [A million seeds of the real protocol](simulation.md): The real protocol runs in virtual time, for a million seeds.
- [A batch carries up to 1,024 job records](small-roster-jobs.md)
- [Names as snapshots](snapshots.md)
- [What `import` believes about a disk](sources-of-imports.md)
- [Rechecks go where votes are missing](spending-rechecks.md): Waves are as large as the votes that are missing, and liars' claims go last.
- [Spread values first, then vote without fetching](spread-then-vote.md): Values are spread and fixed first, so that no round waits for a fetch. *Continued in [divided-rounds](divided-rounds.md).*
- [What the archive checks before it signs and sends](stale-folders.md): The archive signs freely, but sends only if a quorum answers and is on its chain.
- [Holders with one store ID count once](store-ids.md)
- [Bounding what strangers make an auditor hold](strangers.md): Connections take places by their size, and handshakes take turns by source.
- [Stripes in the catalog](stripes-in-the-catalog.md)
- [One table of rules, and a scorer in stages](table-of-rules.md)
- [Tagged fields, typed records and one upgrade command](tagged-formats.md)
- [Takedown](takedown.md)
- [Which catalog an epoch runs under](terms.md): Auditors run ahead of late verdicts, so scoring reads the last three catalog versions, and a late mesh adopts one change at a time.
- [Tests keep their temporary files in memory](tests-in-memory.md): `make quick` takes a quarter less time. The aim was half.
- [The pause is the test of keeping, and the keyed hash only helps](tests-of-keeping.md)
- [One service runs the archive](the-archives-service.md)
- [The laboratory with everything on](the-laboratory-with-everything-on.md)
- [Times on a job's files](times-on-job-files.md)
- [Tree files hold every sixth level, not a Bao outboard](tree-files.md)
- [Measuring agreement between auditors](trust-measure.md): Trust is distance from the median auditor, plus a test for herding.
- [Survey: EigenTrust and its variants against collusion](trust-survey.md): Survey of EigenTrust and its variants. None withstands a colluding third as published.
- [Three rules that traded one wrong answer for another](two-worlds-attempts.md)
- [The daemon prunes by itself, from proofs](unattended-pruning.md)
- [What an undo keeps of the work that followed a theft](undo-and-honest-work.md)
- [When no two seals are alike: follow the lead](unlike-seals.md): When all seals differ, auditors propose the best-echoed ones and follow the leading value. *Following the lead is superseded by [spread-then-vote](spread-then-vote.md).*
- [Unlisted shards after a takedown](unlisted-shards-after-a-takedown.md)
- [Nobody uses a verdict that it has not recorded](unrecorded-verdicts.md)
- [A daemon says only what it does not serve](unserved-copies.md): It no longer tells a lost copy from one that is away. This replaces the admissions and withdrawals of [lost-copies.md](lost-copies.md) from rules 7 on.
- [How a client picks among servers that it cannot trust](untrusted-servers.md): A client asks servers until one has the epoch that its clock calls for.
- [Uploads lie apart, and a daemon says what it serves in place](uploads-apart.md)
- [Retiring providers that vanish, and moving the reception](vanished-providers.md)
- [A sixth less work for a bad day's verdict](verdict-cost.md)
- [A verdict is sorted maps in one file](verdict-format.md): A verdict is sorted Merkle maps in one file.
- [Votes: all-to-all or through collectors](votes.md): All-to-all votes against collectors.
- [Waiting for a quorum of seals without a forker's](waiting-for-clean-seals.md)
- [When a deposit is final](when-a-deposit-is-final.md)
- [Where copies go](where-copies-go.md)
- [One rule for asking more sources](widening.md): Every search asks more sources by one rule.
- [The port to Windows](windows.md)
- [Writing stripes](writing-stripes.md)
- [Auditing makes way for a slow close](yielding-to-the-close.md)
