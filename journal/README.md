# Journal

One entry for each decision: the problem, the options with their numbers, and the wrong guesses. Figures are as measured
at the time. [Performance](../docs/performance.md) has the current ones.

## Challenge

- [challenge-connections](challenge-connections.md): Challenges use a bare socket, not `net/http`, and reset it.
- [tree-files](tree-files.md): Tree files hold every sixth level, not a Bao outboard.
- [own-trouble](own-trouble.md): An auditor that may be deaf reports "not asked", and blames nobody.
- [roll-call](roll-call.md): Unusual silence stands only if a quorum answers a call. Hearing peers is not enough.
- [contests](contests.md): Contests are called once, for the last slot, from two counts a provider.
- [claims-and-votes](claims-and-votes.md): Claims about copies and jobs are spelled out, and votes on them are bits.
- [claim-budget](claim-budget.md): The mesh has a fixed budget of batches with claims, and a few auditors claim first.
- [idle-auditors](idle-auditors.md): Winning tickets show that an auditor read what it reports.
- [job-sandbox](job-sandbox.md): Modules are rewritten before wazero runs them, so that re-runs are exact.
- [job-records](job-records.md): The client countersigns a job's record, and names the epoch that pays it.
- [terms](terms.md): Auditors run ahead of late verdicts, so scoring reads the last three catalog versions, and a late mesh adopts one change at a time.

## Exchange

- [batches-or-gossip](batches-or-gossip.md): An auditor pushes one signed batch a slot to all, and gossips no single records.
- [batch-coding](batch-coding.md): A batch lists its unusual outcomes as Rice-coded stretches, and only counts the runs that have ended.
- [seals-as-differences](seals-as-differences.md): Seals travel as differences, and proposals are rarely sent.
- [fetching-past-liars](fetching-past-liars.md): A missing batch is asked of one more peer for each that lets it down.
- [combined-attacks](combined-attacks.md): Requests are rationed, and a peer that sends what nobody asked for is left unread.
- [unlike-seals](unlike-seals.md): When all seals differ, auditors propose the best-echoed ones and follow the leading value.
- [limits](limits.md): Full queues drop answers before connections, reconnecting has a price, and job places are taken back.
- [peer-transport](peer-transport.md): Each pair of auditors has one TLS connection, with two lanes.

## Agree

- [input-set-survey](input-set-survey.md): Survey of ways to agree on an input set. We take the union of seals.
- [agreement](agreement.md): Tendermint's rules, with no proposer in the first round.
- [failed-rounds](failed-rounds.md): Rounds start with a quorum, and proposers repeat what a quorum sought, so liars cannot keep failing rounds.
- [cometbft](cometbft.md): Our own agreement stays, after a race with embedded CometBFT.
- [votes](votes.md): All-to-all votes against collectors.
- [recovery-and-clocks](recovery-and-clocks.md): What an auditor believes at start-up, and about its clock.

## Score

- [pass-or-fail](pass-or-fail.md): How contests, rule 2 and rewards fit around the 10% line.
- [trust-survey](trust-survey.md): Survey of EigenTrust and its variants. None withstands a colluding third as published.
- [trust-measure](trust-measure.md): Trust is distance from the median auditor, plus a test for herding.
- [scoring-speed](scoring-speed.md): Scoring a full epoch on one core.
- [scoring-review](scoring-review.md): The fast paths match slow ones. The faults were in reading a batch under terms that its author had not known.

## Publish

- [verdict-format](verdict-format.md): A verdict is sorted Merkle maps in one file.
- [serving-proofs](serving-proofs.md): Proofs are built from the mapped file, with nothing decoded ahead.
- [timing-commands](timing-commands.md): Every command is timed on fresh inputs, and the worst gaps were closed first.
- [strangers](strangers.md): Connections take places by their size, and handshakes take turns by source.
- [client-floods](client-floods.md): Clients are slowed down while an epoch closes.
- [untrusted-servers](untrusted-servers.md): A client asks servers until one has the epoch that its clock calls for.
- [last-hop](last-hop.md): Clients stop searching for a verdict that is not out yet, and get their row with it.
- [explorer-first-view](explorer-first-view.md): The explorer's first view needs one certificate and one row.

## Archive and providers

- [catalog-storage](catalog-storage.md): The catalog is copy-on-write trees in immutable files.
- [archive-changes](archive-changes.md): The archive applies a change with the auditors' code before it signs, and uploads before it lists.
- [millions-of-files](millions-of-files.md): Import merges two sorted streams, and small uploads go 64 at a time.
- [scheduled-parameters](scheduled-parameters.md): A later change may name an earlier epoch, so a schedule holds up no repair.
- [provider-farms](provider-farms.md): Simulated providers answer from one loop, and are spread over farms by load.
- [provider-store](provider-store.md): One store layout serves folders, buckets and stock servers.
- [pruning](pruning.md): A provider deletes a copy only on evidence that it was released and is safe elsewhere.

## The auditor as a program

- [keys](keys.md): Three keys from one seed, ZIP 215, and a BLS library in pure Go.
- [record-log](record-log.md): The auditor's records go in an append-only log.
- [daemon-host](daemon-host.md): One queue holds effects behind a sync, and a failed write is handled like a crash.
- [settings](settings.md): A setting is read as it was typed, never through a number.
- [growth](growth.md): How an auditor's cost grows with the roster and the observations.

## Checking

- [baseline](baseline.md): The commit that later versions are measured against.
- [simulation](simulation.md): The real protocol runs in virtual time, for a million seeds.
- [model-check](model-check.md): The model is small enough to check in full.
- [laboratory](laboratory.md): 40,000 providers are simulated, with real proofs.
- [one-machine](one-machine.md): 300 auditors fit on 32 threads once timers stop talking to everyone and closing comes first.
- [first-300-machines](first-300-machines.md): What 300 separate machines showed that virtual time had not.
- [full-scale](full-scale.md): Every challenge real, on shared machines: 6.5 minutes held, and 5 overloaded the providers.
- [history-checker](history-checker.md): A separate module checks the promises from outside.
- [second-verifier](second-verifier.md): A second verifier, written from the protocol pages, tests those pages.
- [seams-review](seams-review.md): Faults found where the parts meet.
- [reliable-tests](reliable-tests.md): Scenarios stretch time on a small machine, and each flaky test had a cause.
