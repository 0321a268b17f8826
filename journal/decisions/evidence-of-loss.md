# A copy is asked for until chance cannot explain its failures

## Problem

In one run of `datagrams.yaml`, a provider that drops 30% at random had an intact copy marked lost. A recheck confirmed after a fixed number of
silences, each beside a control: three on a small roster, one from 100 auditors up. It looked like a fault of tiny meshes. It was worst on large ones.

At a drop rate `p`, a recheck that needs one silence confirms an intact copy with chance `p / (1 + p)`, since one whose control fails is made again. With
three it is 1.5% at 30%, and about 7% at worst. And rechecks stop once the votes decide, so with `f` liars only `ceil(f/5) + 1` honest ones have to be unlucky: 21 of 300.

## The bound

More than `f` refutations include an honest pass of that very range, so they now end a claim of loss whatever confirms it. A true claim loses nothing by that.
A false one then stands only if the `h` honest confirmations that it lacks come before `f + 1` refutations. If each recheck is unlucky with chance `e`, that is

    sum over r from 0 to f of C(h - 1 + r, r) e^h (1 - e)^r

whatever the order of votes, and however few are cast. Each auditor solves it for 1 in 10,000: `e` is 0.6% on a roster of 4, 0.7% on 31 and 7% on 300.

It then asks until its failures are that unlikely. After `m` passes and `u` failures of other copies, `k` failures in a row have the chance

    product over i from 0 to k - 1 of (u + i + 1/2) / (m + u + i + 1)

That is a mean over the drop rates that fit, so the 1 in 10,000 is an estimate and no proof. A provider with a clean record costs the same reads as before.

| where `m` and `u` come from | what goes wrong |
|---|---|
| the test's own controls alone | 4 reads for each vote at 300 auditors, and 8 at 31. A slot has room for 2. |
| the mesh's reports | liars set it, and it is a slot old |
| the passes since the last failure | a provider that has lost a tenth never has many |
| **the auditor's own last 32 passes, and the failures among them** | chosen |

The first three were calculated. Failures on copies known to be lost are left out. A failure that asking again cured counts for an epoch or two however
many passes follow, since those may come by datagram while rechecks do not.

## Results

The case *random drops* of `meshlab attacks` has 112 providers drop 5% to 90% for five epochs, half of them only from the third. `f` liars claim their
intact copies and confirm each other. Intact copies marked lost, on one seed:

| auditors | claims made, about | before | now |
|---|---|---|---|
| 4 | 2,000 to 3,700 | 5 | 0 |
| 7 | 3,600 to 5,500 | 16 | 0 |
| 31 | 17,000 | 3 | 0 |
| 31, one run each | 16,000 | 190 | 0 |
| 100 | 7,000 to 10,000 | 444 | 0 |
| 300 | 17,000 | 478 | 0 |

The 478 is from before a third of the providers were given real losses too. With no liars it was 0 of 523 claims.

## Wrong guesses

- **A good record is no evidence once a provider turns bad.** With the bound alone, 8 copies were still marked at 31 auditors and 8 at 100, all where drops had just
  begun. Three changes ended that in these runs. A claim that stands although some refute it is still rechecked, with spare reads (6 and 2 left). A control that fails, or an accuser
  that was lately wrong, makes the test meet the bound on its own controls too. Liars that guess the slot of the change still have better odds than the bound.
- **Taking those controls instead of the record** gave a dropper a fresh start with every test: 3 marks in 13,000 claims on rosters of 4 and 7. Both must now be met, and 33,000 claims had none.
- **Failures are not all chance.** A provider that is silent on 15% of its copies looks like one that drops 15%, and its losses took 5 to 18 reads a vote. Once it has a proved loss and has cured no
  failure, its failures count for an eighth. A vote then takes 3 reads again. Its first loss stays slow: at one-minute epochs, 1 was marked in the first verdict where 39 had been. That verdict fails it anyway.

## A provider's only copy

It has no control, so it stayed suspect and its provider failed in every epoch. Time now stands in for the control: the copy is lost once the auditor has had
nothing but bad data for a whole epoch. Silence never marks it. The same rule for all of a provider's copies would turn a proxy's bad hour into the loss of a whole store.

## The length of an answer

A control must have as long an answer as the range in doubt. An estimate of that is replaced by `content.SliceSize`, which the reader checks answers against. A recheck is an ordinary read, so that is
the right function, and not the size of a datagram's proof.
