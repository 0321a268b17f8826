# Readers' figures, in turn with 581b1067

## The question

The gateway's rate had been too noisy to judge, a small `job run` had never been timed, and several figures had nothing beside them for `581b1067`. [The manual](../../docs/reference/performance.md) has the results. This entry has what it leaves out.

## The runs

Each set had a fresh virtual machine with 32 cores of an AMD EPYC, and ran the two commits in turn. Measurements ran side by side, each on its own cores, but for the thirteen rows of reads, which shared 19.

| set | commit | what ran |
|---|---|---|
| 1 | `dcae3c9b` | the gateway, four times |
| 2 | `02065ab3` | reads and jobs, look-ups at an auditor, tenfold with 6.7 million items, and the simulated trials |
| 3 | `6f29fb42` | the gateway; then, at this commit only, tenfold with 300 million records beside look-ups |

`581b1067` ran its own product code. It got today's benchmark of the gateway, today's numbers of simulated providers, and a crowd that asks as its clients do: 186 requests for the latest verdict, six bulletins and one proof. Those changes to its laboratory are not in the repository.
Its reads and jobs ran against today's servers and daemons under rules 5, and today's under rules 7.

In the second run of `02065ab3` the virtual processors waited 3,348 s for the host, of about 10,000. In the other five runs of that set they waited 8 to 188 s. We kept it, and did not repeat it.
One read by path among tricklers took 25 s in it, which we did not trace.

## The gateway

| hot files a second, on four cores | runs |
|---|---|
| `581b1067`, set 1 | 5,548, 5,114, 5,642, 4,858 |
| `dcae3c9b` | 12,139, 13,835, 13,808, 13,225 |
| `581b1067`, set 3 | 5,157, 5,533, 4,055 |
| `6f29fb42` | 10,596, 15,152, 14,100 |

Six of seven meet the target of 12,000. On eight cores, `dcae3c9b` served 13,400 to 14,000, so cores are not what limits eight clients that each wait for their answer.

## What three more bulletins cost an auditor

Set 3 ran two crowds at once: one with the nine heads of bulletins that [a read now asks for](../decisions/reads-without-searching.md#bulletins), and one with the earlier six.

| core; Mbit/s | six | nine |
|---|---|---|
| ordinarily | 0.21 to 0.24; 3.4 to 3.8 | 0.23 to 0.26; 3.7 to 4.3 |
| in the rush | 0.45 to 0.56; 17.9 to 19.3 | 0.53 to 0.67; 20.9 to 22.5 |

## Tenfold

[The earlier run](tenfold-with-stripes.md) could not say whether its 325 MB more came from the records or from the code. It is mostly the code. With 6.7 million items today's takes 1,295 MB and `581b1067` 1,066. With 300 million today's takes 1,338.
Computing the verdict took 2.7 and 3.8 s in the runs that were not starved, against 2.0 to 2.5 s. Neither was profiled.

## A lost shard

The attack table's case for hidden losses ran once at each commit, with 448 copies in place of 900. Both marked 99% within 1.8 hours, and half within 0.9.
