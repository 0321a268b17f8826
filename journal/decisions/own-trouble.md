# Telling the providers' silence from the auditor's deafness

> An auditor that may be deaf reports "not asked", and blames nobody. *Superseded by [link](link.md).*

Superseded by [link](link.md).

## Problem

With no liars at all, an even split of the network has half the auditors accuse every provider, which is over rule 2's 45%.
A pause, an overload or a clock jump does the same for one auditor. None of it may fail a good provider, yet auditing must go
on without a quorum.

## Choices

**Wait for word from a quorum, rather than ask whether there is one.** (A [roll call](roll-call.md) has since replaced this.) A partition is noticed only after heartbeats are
missed, and by then the slot may be signed. So the runner asks when a quorum was last heard. Unusual silences that began after
that hold the batch, for at most a quarter of the spare grace, and are dropped if no word comes. Splits that begin in the last
twentieth of a slot are in `TestAnEvenSplitOfTheWholeNetworkFailsNobody`.

**Count silent runs, but not those of providers that were silent already.** A fifth may be dead for good. Counting them would have an auditor without a
quorum drop every slot. The usual count is a median, because the first slot finds all the dead at once.

The first version counted providers, not runs, and broke the promise on real processes. With 8 providers, of which 4 dropped
4%, a few fell silent in every slot, so the line was above 4. An even split was never unusual, and failed perfect providers in
12 of 16 cases. The tests had missed it because their providers were either perfect or dead. A provider also counted as silent
already after one dropped request; now it must have answered nothing.

**Drop late challenges instead of catching up.** After a pause of 5 s, 10,000 are overdue. Started together they would time
each other out. They stay not asked, and are made up at one a slot.

**Let slots overlap.** Ending each slot's challenges 5 s early would leave a sixth of a 5-minute epoch unwatched, in known
places. Instead a batch is signed up to 5 s after its slot. A run may then be asked again before its failure is known; that
answer is left out. The only gap is the hush after cutoff, at most 1% of an epoch.

**Remember signed slots as a set.** A high-water mark is simpler, but one jump a month ahead would silence the auditor for
a month.

## Three wrong answers that discarding gave

None broke a promise as worded, since a discarded challenge is not in the input set. Each would have surprised an operator,
and each has a test in `split_test.go` that failed first.

**One lost copy failed its provider.** Bad data stood while the passes around it were dropped. Keeping the passes too would
flatter a provider that drops requests, and thin evidence would still fail one with two lost copies. So a discarded slot now
reports nothing. Its bad data becomes a claim, and four control items of bad data are a shut-out whatever the link did. The
price is that a provider which starts to spoil part of its items during a split passes until it ends, though those copies fail.

**A flaky provider passed.** Without a quorum its own silences voided the slots that held them, and it was judged on the rest:
a 15% dropper passed four verdicts of four. Silence from a provider that the latest verdict fails now voids nothing. One that
starts to drop during the split is still missed. Its silences look like a flapping link's, and believing those would fail
perfect providers.

**When every provider was silent, none failed.** One auditor cannot tell that from its own firewall, but a quorum can. The first
such slot is still discarded, and the next stands if a quorum's batches show no pass. A quorum, not `f+1`, or liars and one deaf
auditor would do.

The second repair broke `meshlab attacks`: 2 of 192 providers that shut out exactly `f+1` auditors passed. With failed providers
left out, the usual silence fell to zero and one late silence voided a slot. The make-up challenges then doubled the chance for the next, and two
discards in the last three slots put a shut-out off to the next epoch. A shut-out now counts as soon as any run of the provider has failed, and
stands when it is found a second time with the quorum in reach. That gave 0 of 1,600.

## The end of an outage

The rule for all-silent providers read a discarded batch as "no pass". After an outage of the whole mesh everyone's latest batch is
such a one, so the first slot with peers and no providers stood at once. Writing the test showed a likelier case, which that rule has no part in: providers
come back half a slot after the peers, the slot is neither cut off nor deaf throughout, and its silences are reported. Three of the six
cases in `TestSlotsDiscardedInAnOutageAreNoSignThatTheProvidersAreGone` failed perfect providers, in 10 runs of 10.

| option | |
|---|---|
| say in the batch why a slot was discarded | Exact for the first fault, but a change of format. Not built. |
| after any discard, discard the next slot if its silence is unusual | A flaky provider would void more slots. Not built. |
| **count others' blank slots only from the second after one's own trouble, and discard a next slot that began deaf** | Chosen. |

Providers that really are all gone after an outage now fail a slot or two later. One auditor's discarded slot still
counts as blank for the others, which matters only if a quorum less one are deaf at that time.

## Found by the tests

The runner's tests use virtual time, with 5 s epochs and 200 ms to answer.

- Follow-ups take several reads, and those begun before cutoff went on through the hush. Now each read waits it out.
- A restart under a newer catalog asked ended runs 200 more times. The auditor would not read its own batches under a version
  that no verdict had yet listed.
- An auditor could pick a job to re-run when it had signed the record's batch but not yet stored it.

## Cost

One core of a shared AMD EPYC machine, with no network: `go test -run '^$' -bench . -cpu 1 ./internal/challenge/audit`.

| 58,000 runs in a 30 s slot | |
|---|---|
| drawing, hashing answers and signing, with a fifth silent | 0.36 s, 10 MB allocated, a batch of 5.7 KB |
| by the real clock, with a tenth dead and a tenth taking 4.5 s | 100% of planned challenges made |
| processor time, the same | 25 µs a challenge |
| heap and stacks at their peak, the same | 34 MB |
