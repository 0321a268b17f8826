# Liars got intact copies marked as their provider began to drop reads

**Partly fixed.** All figures are simulated, each on one seed.

**Found by** a run of `meshlab attacks` with the seed 423381865. With 99 liars, 2 of 22,547 claims made an intact copy unavailable. None was marked lost.

**Cause.** We logged every recheck. Both providers had served everything for over two epochs, and had just begun to drop 30% and 50% of reads. An auditor weighs a silence against its last 32 passes there, and those were still nearly clean.
So on a roster of 100 or more, one silence and one served control confirmed the claim. That happens in up to a quarter of rechecks, and [the bound](../../decisions/evidence-of-loss.md) allows 7%.

**Fix.** A recheck needs two silences on every roster, as it already did on small ones. Bad data is judged as before.

To compare the options, liars claim copies in the slot before their providers begin to drop half of their reads. The costs are with 100 auditors, one run each.

| a recheck needs | marked, of 33 claims with 100 auditors | of 99 with 300 | first losses late, of 81 | late where a provider lost many |
|---|---|---|---|---|
| one silence, as before | 9 | 38 | 0 | 43 of 711 |
| two, if the auditor has seen a drop there | 9 | 25 | not run | not run |
| **two** | 1 | 5 | 0 | 97 of 715 |
| three | 0 | 0 | 7 | 191 of 723 |

Three silences also left 318 of 13,248 copies on lost disks neither marked nor suspect in time, where the others left none.

With two, the seed above marks 0 of 21,315 claims. Any change reshuffles a run, so that alone shows little. With that seed and 300 auditors, the cases of steady losses, 30,000 losses at once, single hidden losses and lost disks meet their targets. The rest of the command was not run.

**Cost.** A vote on a silent copy takes at least three reads in place of two, and one more time to answer. So such copies are marked more slowly under the cap on load.
With that seed, 99% of single hidden losses are marked within 2.6, 3.9, 3.5 and 6.1 epochs, against targets of 3, 4, 4 and 7.

**What is left.** Liars that hit the slot of the change still succeed if about half of the reads or more are dropped: 5 of 33 claims at 60%. Ten slots later they got none, even with one silence.
Refutations cannot tell an auditor to look harder at no cost, since liars can refute every true claim too.

**Tests.** `TestLiarsGetNoCopyMarkedAsItsProviderBeginsToDropSomeReads` marks 3 copies without the fix. `TestKnownBugLiarsCanMakeACopyUnavailableAsItsProviderBeginsToDropReads` is the rest.
