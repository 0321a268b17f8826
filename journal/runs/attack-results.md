# Rules 3 beside other methods, under attack

> Rules 3 beside the mean, the median, EigenTrust and Yuma, under attack.

From [`meshlab attacks`](../../docs/concepts/scoring.md#under-attack), with 300 auditors and generated reports.

    meshlab attacks --allow-limits           # every table, with 60 and 99 liars, on a fresh seed
    meshlab attacks --case-epochs 0          # without items and jobs, which take most of the time
    meshlab attacks --plots docs/scoring     # the charts here and in the docs

The other methods are our own implementations, which fail a provider at a combined 10%.
With `--case-epochs 0 --seed 850681828`, 99 liars and 50 epochs:

| marked failed | auditmesh | mean | median | EigenTrust | Yuma |
|---|---|---|---|---|---|
| answers only the liars | 100% | 100% | 100% | 100% | 100% |
| drops 12%, and liars cover | 99.3% | 0% | 25% | 0% | 25% |
| offline for 12%, and liars cover | 100% | 0% | 100% | 0% | 100% |
| perfect, slandered | 0% | 100% | 0% | 100% | 100% |
| drops 1%, slandered | 0.02% | 100% | 0% | 100% | 100% |

| worst attack found | target | result |
|---|---|---|
| failed 10% of honest challenges, yet passed | none | 0 of 97,741 |
| weight of broad liars, from their second epoch | under 5% | 0.8% |
| score or reward lost by a good provider; with 99 honest auditors framed | 5%; 10% | 4.7%; 8.8% |

![Other methods when 99 auditors cover](../../docs/concepts/scoring/rivals-cover.svg)
![Other methods when 99 auditors slander](../../docs/concepts/scoring/rivals-slander.svg)
