# Journal

One entry for each decision: the problem, the options with their numbers, and the wrong guesses. Figures are as measured
at the time. [Performance](../docs/performance.md) has the current ones. A superseded entry stays for its options and numbers.

## Challenge

- [challenge-connections](challenge-connections.md): Challenges use a bare socket, not `net/http`, and reset it. *Now the ordinary read, one of the paths in [challenge-path](challenge-path.md).*
- [challenge-path](challenge-path.md): With short epochs challenges go by datagram, and a secret sample does not.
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

## The auditor as a program

- [keys](keys.md): Three keys from one seed, ZIP 215, and a BLS library in pure Go.
- [record-log](record-log.md): The auditor's records go in an append-only log.
- [daemon-host](daemon-host.md): One queue holds effects behind a sync, and a failed write is handled like a crash.
- [settings](settings.md): A setting is read as it was typed, never through a number.
- [growth](growth.md): How an auditor's cost grows with the roster and the observations.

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
