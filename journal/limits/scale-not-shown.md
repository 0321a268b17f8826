# Full scale is only partly shown

The aim is 300 auditors with a core each, and 40,000 providers. [Six runs](../runs/bulletins-on-real-machines.md) on separate machines had that many, with simulated providers. Each figure is from one run.

| | what there is |
|---|---|
| a dead provider's time listed, with every challenge real at the hourly rate | 18.4 s at the median and 26.7 s at 99%, at `848a364f`, over 15 minutes |
| the wait for a verdict | 1.1 s on a calm day and up to 8.8 s on a bad one, at `f510e3ff`. A twelfth of the providers were really challenged, and the other outcomes were generated. |
| 5-minute epochs with every challenge real | **Not shown.** The machines were 95% busy, we stopped after four epochs, and the outsider's log was not fetched. By calculation the providers need about 1,100 cores. |
| the wait when each auditor has a whole core | **Not shown.** The median auditor had about 40% of one during the close. The run that gave each a core lost its logs. |
| hourly epochs from start to end | **Not shown.** The runs had shorter epochs, or covered part of one. |
| today's code | **Not shown.** All six runs were on older commits, before many changes to auditing and agreement. |

No separate machines were available for those changes. One machine of 32 cores carries about 100 auditor processes and 4,000 providers.
So what is known of today's code with 300 auditors comes from simulations, which have no sockets or disks. One of them gave 1.4 s for a close that took 7 s on real machines.

This is a lack of evidence, and no known fault, so it has no test. Running `scenarios/full-listed.yaml` and `scenarios/full-day.yaml` on about 624 cores would renew the first two rows and settle the fourth.
