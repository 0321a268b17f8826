# Homes at one address share a cap that falls

[Trials held a struggling machine down](../bugs/auditing/trials-held-a-machine-down.md). [Bulletins](../../docs/concepts/bulletins.md#the-cap-on-load) describes the result.
Figures are simulated in virtual time by `internal/lab/trialsim`, with 300 auditors of which 99 lie, once each, unless said.

## The model

A simulated machine has room for so many reads a second. A caller's first packet takes a quarter of a read's work, and goes before all else. A caller that is turned away sends that packet again each second,
and one that has left is served all the same. That was enough: a stall of 5 s suspended all of a machine's 1,000 providers, under 66,000 trial reads and knocks a second. Their challenges are 560 a second.

## What the cap must allow

When 12,000 of 40,000 providers die, each of 40 machines gets 3,750 reads a second for its dead, while the others there answer. So a fixed cap for an address is either too slow for that, or too high for a stalled machine.
The two differ in what the auditor's challenges meet there: 60% still pass in time, or none does. A dead provider also never answers late, and a machine that is behind does.

| option | |
|---|---|
| One home for each address | 50 reads a second for 1,000 providers. Those 12,000 would take as long as their challenges do, 11 minutes (calculated). |
| One falling cap for the whole auditor | A machine is 2.5% of its reads, and lying providers could pull the cap down for all. Not built. |
| Give back each read that passes in time | Liars could then use none of the cap. But the load would have no bound, and a line that refuses what it cannot carry would go on failing challenges. Not built. |
| Auditors tell each other which addresses are behind | It would act sooner at small machines, but liars could say so of a friend's. Not built. |
| **A sample's pace for each home, which falls by the auditor's own reads** | Chosen. False alarms cannot ask for much more than that pace, so they cannot use it up. |

An earlier entry [rejected a bound for each address](overload.md#what-failed), since a provider can point its name at another's. So only a verified answer places a name, and the cap touches no read that counts for a verdict.

## Results

    go test ./internal/lab/trialsim -run xx -bench 'Stall|DeadMachine|AmongHounded' -benchtime 1x -seed 11

The seed was not used for tuning. Liars slander every provider, so 51 honest findings suspend one. Each cell is before, and now.

| providers; room, reads a second | stall | suspended | challenges went on failing for, s | trial reads and knocks: peak a second; in all, thousands |
|---|---|---|---|---|
| 1,000; 6,000 | 5 s | 1,000; **0** | 3; **0** | 66,500; **7,700** and 497; **51** |
| 1,000; 6,000 | 25 s | 1,000; **0** | 5; **0** | 66,500; **7,700** and 561; **69** |
| 1,000; 1,500 | 25 s | 1,000; **0** | over 175; **0** | 66,500; **7,700** and 450; **68** |
| 500; 750 | 25 s | 500; **37** | over 175; **0** | 33,300; **4,400** and 226; **47** |
| 100; 600 | 25 s | 100; 100 | 7; **0** | 6,600; **930** and 73; **40** |
| 20; 120 | 25 s | 20; 20 | 6; **0** | 1,300; **290** and 16; 14 |
| 1,000; 6,000 | 2 minutes | 1,000; 1,000 | 5; **0** | 66,500; **7,700** and 565; 465 |

The suspensions that are left are right, since the machine did not answer. An auditor challenges a machine of 100 only once in 3.6 s, so it learns of the stall too late to spare them.

`-bench Shared/1000` is a bad day with 40,000 providers on 40 machines, with seed 1. Cells are the median and 99%, in seconds.

| | before | now |
|---|---|---|
| 1,000 go silent | 17.0; 23.9 | 17.0; 23.8 |
| 400 refuse connections | 7.5; 17.6 | 7.8; 14.1 |
| 2,000 go silent together | 18; 28 | 16; 25 |
| 12,000 go silent together | 30; 41 | 26; 38 |
| those are back | 20; 25 | 20; 25 |

The crowds gain, probably because fewer knocks take the auditors' 500 reads a second. A provider that has an address to itself is tried exactly as before.

### Real sockets

One machine ran 24 real auditors at the hourly rate, and two farms of 1,000 providers on two loopback addresses. One farm's process was stopped for 25 s. Nobody lied. Each build ran once.

| | `df57152e` | now |
|---|---|---|
| connections a second from all auditors: before the stall; in its first 20 s | 2,200; 5,600 to 7,400 | 2,000; 2,300 |
| packets sent again a second, at most | 21,400 | 2,300 |
| providers suspended | 999 | 36 |

With so few auditors each challenges a provider every 29 s, so challenges and second reads alone come close to a suspension.

## Costs

| homes that die with one machine | 2 | 20 | 100 | 1,000 |
|---|---|---|---|---|
| stay listed, median: before; now, s | 15; 20 | 15; 28 | 15; 80 | 15; 90 |
| are back | 9; 12 | 89; 85 | 87; 74 | 93; 52 |

A dead machine and a stalled one give the same silence, so sparing one delays the other. Under one host name, hundreds already took 11 minutes.

With 99 liars raising every alarm that they can about its neighbours, a dead provider stays listed for up to 10 s longer. The worst is among 5 homes: 24 s at the median, where it was 14.
Before, those alarms made machines with the stated room fail challenges in up to 10 cases of 10. Now none does.

## What failed on the way

| seen | cause | change |
|---|---|---|
| 3 to 8 of 1,000 were still suspended. | A confirmed alarm's reads went first, so the few providers that had one got all of the low cap. | They go last while the whole address is silent. |
| 21 of 700 | Knocks for the first providers made 51 findings within 3 s, before the cap fell. | Knocks get a sixteenth of the reads' rate, and not a quarter. |
| A machine that was back ran at its limit for 20 s. | Every auditor made the hundreds of reads that had waited. | They are dropped. The total fell from 194,000 to 88,000. |
| A machine with room for 2.7 times its challenges never recovered. | The least cap was a sixteenth, and each pass added a sixteenth. | It is 1/64 and grows by a factor, and a late pass counts for more than silence. |
| After two minutes of silence only 89 of 1,000 were suspended. | The cap stayed low. | It is whole again after a minute with no answer. |

## What is left

- Relays have no such cap. A relay is not trusted, and by answering late it could slow the trials of all its providers.
- An auditor learns a name's address with its first pass, so in its first six minutes it knows only some. Providers that share a host name are known from the start.
- Make-ups, contests and exams keep their own bound, of three reads a run in a slot.
