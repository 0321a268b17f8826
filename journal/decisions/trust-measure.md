# Measuring agreement between auditors

> Trust is distance from the median auditor, plus a test for herding.

Auditors that lie about 1% of providers must end with under 5% of the weight. Each auditor sees a provider ten times, so no
single report shows a lie; only totals do. Figures are the liars' share of all weight in their second epoch or later, among
300 auditors and 10,000 providers, from `meshlab attacks`. That is harder than full scale: the lie grows with the number of
providers, and the tolerance only with its square root.

## The starting point

Group providers by passed or failed and by whether most auditors accused them. Compare each auditor's count of accusations
with the median's, and give it `min(1, (tol/d)^4)` for its worst group. With finer bands, every attack on our list ended
under 0.8%, and we took it to be done. The automatic search then broke it four times.

| attack that the search found | liars kept | fix | then |
|---|---|---|---|
| Slander providers that already drop 2%. Contests push their honest accusers to 45%, into a group with a wide tolerance. | 33% of 99; 14% of 60 | a third bound on the variance, and the eighth power | 33%; 16% |
| the same | | band by planned challenges only, so contests do not mix victims with others | 8.1%; 0.6% |
| Slander so that victims straddle rule 2's line. Half the lies fall in each of two groups. | 8.1% of 99 | one Euclidean distance over all groups | 0.9% |
| Slander 1% and cover for as many flaky providers in the same band. The counts are exactly right. | 20% of 60, which is all | herding: covariance of accusations between pairs | 0.3% |
| The same trick with counts a little off, so that the liars are not taken as witnesses of each other's herd. | 6.0% of 99 | herding tolerance of 2 deviations, not 3 | 6.0% |
| the same | | witnesses need a closeness of 1/32, not a half | 0.9% |

Twice our first guess was to tighten a tolerance, and twice it changed nothing: the lies were not being measured at all.
Hiding by covering was outside the search until we added a gene for it, so there are surely attacks that it cannot express.
It is also a short search, and on some seeds falls short of an attack that we know. What bounds them all is that liars at full weight can move a score by 4.7% at most.

## What each part is worth

`go test -v -run SimplerForms ./internal/lab/attacks`, the worst of four attacks, before herding was added:

| bands | power | liars kept |
|---|---|---|
| one, at a half | 4 | 15.3% |
| one, at a half | 8 | 12.8% |
| 1/8, 1/4, 1/2 | 4 | 3.2% |
| 1/8, 1/4, 1/2 (shipped) | 8 | 0.6% |

The price is paid by honest auditors whose links differ: they are demoted sooner. That costs them no vote and no pay. With
equal links, honest auditors lost at most 0.1% of their weight.

## Local trust

We first used likeness times agreement. A test then showed one liar with an agreement of 0.000001 and a trust of 0.26. The
liars' likeness to honest auditors had rounded to 0, so their rows, once normalized, pointed only at each other, and the
clique kept what it started with. Local trust is now agreement times *one plus* likeness, so every row flows mostly to those
that agree. That also took the liars' weight in their first epoch from 4.7% to 3.3%.

The iteration itself adds no protection that we could measure. The 3.3% is just the liars' tenth of pre-trust, and their
agreement is already near 0. What it gives is smoothing: one bad epoch does not take a good record to exactly nothing.

## Herding can be turned against the honest

Liars can copy an honest auditor's accusations, to make it look like one of a herd. So a herd must consist of auditors whose
counts are normal, and none lends more herding than it has itself. Without that second round, six copiers among 60 auditors
took their victim's agreement to 0.0004; with it, to 1.

Writing that test showed an older weakness. Heavy copying moves the victim's providers into higher bands, where it looks
like a slanderer: six liars that each copied half of it took its agreement to 0.008. We first held that nothing could be
done, since the reports are the same as if the victim had led a slander, and tested herding with the bands turned off. But
a group that small can do little harm, and the bias comes from sorting providers by the very reports that are being judged.

| bands | victim's agreement | liars kept, worst of a sweep with victims that change each epoch |
|---|---|---|
| by this epoch | 0.008 | 0.8% |
| by the epoch before | 1 | 19.9% |
| the same, with a herding tolerance of 1 deviation | 1 | 6.5% |
| both, and this epoch's only as far as an auditor is in a herd (shipped) | 1 | 1.0% |

The second row met every target of `meshlab attacks` as it then was, because no attack changed its victims. Fresh victims
hide among the flaky providers that they resemble. The search now has a gene for that.

A tenth of the roster that copies one auditor closely still makes a herd of it, and loses its own trust in doing so. There
the two stories cannot be told apart, and the group is large enough to matter. The bound with 99 framed is 8.8% of a score.
