# Liars could keep one provider's losses from being marked

## The problem

Large losses rest on confirmed ones, so the simulation got a lie to prevent those: as each epoch begins, every liar claims one intact copy lost at the provider.
Refuting a claim takes 100 reads, and a provider with one run has room for about 15 claims an epoch. The oldest go first, so true claims expired unread.
An accuser was doubted only after four mistakes in an epoch, so the liars never were.

The docs said that this works for one epoch. With 300 auditors, two such providers had 0 and 7 of their 90 losses marked after nine epochs.

## Options

Only the last was built. The others were ruled out by calculation.

- **Put an accuser last at a provider after one false claim there.** Refuting 99 claims takes about six epochs.
- **Recheck in a random order.** A single true claim would get its turn in one epoch of six.
- **Recheck first what has most confirmations.** Liars confirm each other's claims.
- **Screen.** Fifteen auditors recheck each claim first, and its accuser goes last at that provider if most of them refute it. That takes ten honest reads in place of 100.
  The epoch and the accuser fix who they are, so a liar cannot try batches until they suit it. Liars are most of them about one time in 12, and that claim then takes the whole vote.

Screening starts only once a claim at that provider has proved false, so a plain loss is rechecked as before. It changes the order of rechecks, and no rule.

## Result

In the same simulation both providers had a loss marked in the first verdict, were suspect within two more, and had 82 and 90 marked after nine epochs.

The first version went on screening after a broad flood, whose liars already go last everywhere. That only took reads from the votes, and `meshlab attacks --liars 99 --seed 1` missed two targets:
3 of 1,368 losses were two verdicts late, and so was 1 of 29,777 that were lost at once. Screening now pauses in that case. With the same seed, those two cases then had none, of 1,282 in five epochs and of 29,780.

Screening still costs something. Under the tightest cap, with 31 auditors and a flood, 36 of 1,066 losses were a verdict late, against 27 without it. That is one seed.

Two attacks were not simulated. Liars can spend themselves a few at a time, which by calculation delays marks by about three epochs in 24.
A provider can also make honest accusers wrong by refusing a copy once. Once two-thirds of the roster go last there, the record is cleared, and the liars can start again.

## Liars could begin again every 24 epochs

**Found by** the calculation above, and then shown by a test of the order of rechecks. The record of who was wrong at a provider ended with its screening.

**Fix.** The record stays. An accuser leaves it only when the screening is over and one of its claims there proves true. Each new false accuser prolongs the screening, so liars gain less by spending themselves a few at a time.

**Cost.** An honest accuser that was once wrong goes last at that provider until it is right there. The record takes up to 800 bytes a provider, and is lost at a restart.

**Test.** `TestLiarsCannotFillAProvidersRechecksTwice`. [The first time](../../limits/first-false-claims.md) cannot be prevented.
