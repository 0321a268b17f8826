# The least that a path or a job must ask and wait

> A client that cannot trust its clock must ask over a third of the auditors. Before it takes a new verdict it must ask them all, and wait 2 s if one is silent.

So 30 requests are out of reach for a read by path, and so is 1.2 s for a new client while any auditor is silent. [The decision](../decisions/searching-in-waves.md) has the designs and their figures.

## What is assumed

A command begins with a genesis, a state folder, a clock that may show any time, and timers that measure how long it has run. Its *known roster* is the newest that the genesis or the folder names, with `n` addresses.
It may ask anybody anything, and toss coins. Nobody else has a word that it can rely on: not a provider, a relay, a mirror or a time server. The archive's keys answer no requests.

A *hostile* address may answer anything. Whoever runs the hostile addresses may have all keys of the known roster, if that roster has retired. A client cannot tell whether it has, since that is what it is asking.

These are the promises, as [the guide](../../docs/guides/client.md#what-the-client-guarantees) makes them:

- **Hearing.** If at most `f` addresses are hostile, and all others show that the recorded verdict is superseded, the command never answers by it.
- **Guard.** If one address shows the true history within the time `D`, the command never answers by a verdict that retired keys signed and that is not on record. `D` is 2 s from when it has `f`+1 answers.
- **Answering.** If nobody lies and at most `f` are silent, it answers.

Take a path whose answer differs between the two worlds of each proof. A takedown makes one.

## Hearing takes `f`+1 addresses

1. In world A the recorded verdict is the latest, and nobody lies. Suppose that for some tosses of its coins the command answers after it has heard only a set `C` of at most `f` addresses.
2. World B is a year later. The roster has retired, its keys have leaked, and the path is withdrawn. The client has the same folder, and its clock shows what it did in A. The addresses in `C` are hostile, and the others are as slow as in A.
3. The hostile addresses run A's whole mesh among themselves, since they have its keys. So every byte that they send is as in A. That includes any signature on a nonce of the client's, by any number of auditors.
4. With the same tosses the command sees the same, and gives the same answer. That breaks Hearing.

So it hears `f`+1 addresses for all tosses: 100 of 300. Step 3 is why evidence that one auditor gathers cannot stand in. A signature shows who has a key, and only a request shows what an address says.
If keys could not leak, one request with `f`+1 signatures on a nonce would do.

## A new verdict takes all addresses, and `D` if one is silent

1. In world A a verdict V that is not on record is true. Address `a` is silent, and nobody lies. By Answering the command answers by V. Suppose that it does so without asking `a`, or before `D` is over.
2. In world B retired keys signed V, and all addresses but `a` are hostile and answer as in A. `a` is honest, and its answer would come just before `D` is over.
3. The command sees the same until it has answered, so it answers by V. That breaks Guard.

A new client has no verdict on record, so this always binds it. With round trips of 100 ms the least time is two of them and `D`, which is 2.2 s. With 15 of 300 silent there is always such an `a`.

## What the proofs leave open

- They say nothing of time if the recorded verdict is the latest. That read takes six round trips.
- The second needs an answer that differs from the recorded verdict's. A returning client could skip the wait if a new verdict has the same names, and it does not record that verdict.
- Each falls if a promise is eased: "never" to "once in hundreds of millions", or `D` to half a second. Both were built and measured.
- Each falls if the client has something else to trust, such as a clock that keeps running, or a recent checkpoint from [the archive](retired-keys.md).

**Tests.** `TestTheFirstWaveDoesNotEndASearchWithLiarsAlone`, `TestANewVerdictWaitsForOneSlowAuditorWhereverItIsRanked` and `TestRetiredAuditorsDoNotMisleadOneCommandWithASlowClock` play worlds like B against the real client.

Checked by an independent review, by a model: both proofs hold under their assumptions, but the client itself broke Guard when 16 + `f` addresses were silent, which is [fixed](../bugs/clients/silent-auditors-hid-the-rest.md).
