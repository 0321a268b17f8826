# Time listed and verdict wait with 300 auditors on real machines

## The question

How long does a dead provider stay listed, and how long do clients wait for a verdict, when 300 auditors each have a core and are 200 ms apart?

One machine cannot answer it. With 32 cores it carries 100 auditor processes and 4,000 providers, and 300 processes on it wait 30 s for a verdict because they wait for cores.
The simulations of 300 auditors charge guessed amounts for the processor, and have no sockets, disks or clients. They give 14 s listed at the median, and a verdict 1.75 s after cutoff on a bad day.

## The smallest cluster that answers it

| part | cores | why |
|---|---|---|
| 300 auditors, four to a machine | 302 | a core each is the question |
| providers, at the hourly rate | 80 | 33,000 challenges a second need 17. When 12,000 providers die, auditors add up to 150,000 trial reads a second. |
| providers, with 5-minute epochs | 260 | 400,000 challenges a second, at 4,000 for two cores |
| 2,000 clients and an outsider | 32 | |

A rehearsal with 16 auditors and the whole catalog comes first.

The first runs left the question open for the redesigned trials, and their providers' machines were too small. The last cluster gives providers 160 cores.
