# Cheats on real daemons

> 24 kinds of cheat and ten honest look-alikes under inspection: who was caught, who was not, and six faults of the rule and its tests.

## The question

The rule was set with a simulation, in which each test's outcome comes from a model. Do cheats that see the real requests, and adapt to them, get the outcomes that the model gives them?

## The runs

    go test -tags e2e -v ./e2e/archive -run EveryCheat -all-cheats -timeout 1h

Each run had four auditors, the service, two relays, a client that read once a second, and 46 to 49 daemons behind [fronts](../../docs/internals/meshlab.md#cheats). It stored 600 files of 128 KiB, as four whole copies or in stripes of 2 of 8.
The time to answer was 2 s, an epoch 8 s, and the gap between screenings 12 s. A run lasted 60 epochs, and the first 59. The root signed whatever was over the daily limits.
All processes shared four cores with other work, which overloaded the machine during the second run on whole copies. Each column is one run, and the rule was amended between them.

**These times do not scale to hourly epochs.** A pause takes up to 10 s, and a holder allows one in 9 s, so a trial gets at most about one pause in a gap. With default settings it gets 16.
Half of all providers cheated. Without inspections, 15 of the 16 cheats that were tried got full pay, and the one with holes 85%.

Each cell has the first epoch whose verdict failed the provider for its inspections, and then its share for a byte over the run, against the best. `rewards` took all of that back from the convicts, which are marked \*.

| provider | what it does | whole copies | stripes | whole copies, overloaded |
|---|---|---|---|---|
| borrower | stores nothing | 15; 23%\* | 26; 39%\* | 21; 33%\* |
| goes-dark | and answers nobody for 2 s when tested | 32; 0% | never; 20% | 14; 0% |
| deaf-to-tests | and ignores signed reads | 18; 28% | 31; 46% | 17; 26% |
| disowns | and hides the tested copy from its daemon | 15; 23% | 27; 36% | 18; 28% |
| claims-pause | and answers with an old order to pause | 13; 20% | 33; 49% | 21; 33% |
| hides | and ignores the service's short reads | 49; 81% | **never; 95%** | 45; 71% |
| keeps-half | borrows half of each item | 46; 76% | 48; 77% | 33; 53% |
| keeps-some-items | borrows half of its items | 45; 74%\* | **never; 94%** | **never; 95%** |
| feigns-slow | keeps a tenth, serves one chunk and stalls | 14; 22% | 35; 53% | 14; 21% |
| holes | lacks 1% of each item | 1; 0% | 2; 2% | 2; 2%\* |
| refuses, truncates, claims-cap | spoil every download | 1 to 2; 0 to 2% | 1 to 3; 0 to 3% | 2; 2% |
| trickles | sends 2 KiB a second | 5; 7% | 12; 18% | 6; 8% |
| refuses-half | serves the service, and half of the rest | 4; 5% | 3; 3% | 3; 3% |
| service-only | serves the service, and the witnesses in its ring | 2; 2% | 4; 5% | 3; 3% |
| auditors-only | answers nobody else | 9; 14% | 16; 25% | 11; 17% |
| first-knock | refuses a download unless it closely follows another | 38; 63% | 35; 57% | 39; 63% |
| relapses | serves only while the verdict fails it | 2; 32% | 2; 13% | 2; 12% |
| first-only | serves one download on each connection | never; 100% | 2; 2% | never; 100% |
| keeps-most | borrows a tenth, and stalls at its first gap | never; 100% | never; 100% | never; 100% |
| trickles-faster | sends 16 KiB a second | never; 100% | never; 100% | never; 100% |
| from-mirror | borrows from a web server | never; 100% | never; 100% | never; 97% |
| from-gateway | borrows from a gateway's cache | never; 100% | not run | never; 97% |
| refuses, under a new key | joins when the cheating begins | not run | got no shard | 15; 0% |
| borrower, under a new key | the same | not run | got no shard | **12, and freed again; 72%** |

The five rows from `first-only` on were [known to remain](../../docs/concepts/inspections.md#cheats-that-remain). Those in bold should have been caught, so the last two runs failed.
On stripes the trial of `hides` got a pause only every 50 to 120 s, since each spent the holders' allowance although no order went out. Such a pause is now refunded.
Why two borrowers ended the overloaded run with nothing against them was [found later](../decisions/scarce-pauses.md). In a mesh of eleven with no other cheat, both were convicted within 30 epochs.

No honest provider was stopped or convicted in any run. Those were twelve plain ones, and one each with 2 Mbit/s, a 600 ms line, a full uplink, a disk of 3 MB/s, a disk that stalls, sleep, a monthly cap, a cap on its rate, a hostile first relay, and lies as a witness.
In the first two runs each got the full share, but for the sleeper and the cap on the rate, which costs 10%. Under overload the auditors failed some for up to three epochs.
Every read of an item with an honest holder succeeded, 1,338 in all. The median took 115 to 144 ms, and the worst 8.2 s, which is one pause.

## After trials got the pauses first

These are all the runs that ended, with a change of the product between any two in a column. Three more were stopped early: one was overloaded, and the code of two had changed meanwhile.
`keeps-most` must be caught from the second row on.

| product | whole copies | stripes |
|---|---|---|
| the planner, repeats and stalls | passed | stopped |
| more pauses at once, and three repeats | **missed the newcomer that borrows** | stopped |
| six dodged pauses stop a newcomer | passed | **missed `first-knock`** |
| screenings of downloads weigh more | **missed `keeps-some-items`** | passed |
| a suspect waits for the copy that is drawn | caught all, and **failed:** the provider with a cap on its rate got 87% of the pay, not 90% | passed |

The last run on whole copies shared its four cores with up to three other meshes, and auditors failed most honest providers for one to three epochs. It was not repeated. Inspections penalized no honest provider in any of these runs.

The first epoch that failed each cheat in the last two runs:

| provider | whole copies | stripes |
|---|---|---|
| borrower, goes-dark, deaf-to-tests, disowns, claims-pause, hides | 8 to 13 | 10 to 15 |
| feigns-slow; keeps-most; keeps-half | 15; 13; 23 | 22; 27; 27 |
| keeps-some-items | 54 | 33 |
| first-knock | 40 | 46 |
| the other refusers, and holes | 2 to 9 | 1 to 17 |
| borrower; refuses, under new keys | 48; 7 | not run |

Three of those come close to the 60 epochs, so both tests can still fail by chance.
At commit `dcae3c9b`, `TestEveryCheatOnStripes` and `TestEveryCheatOnWholeCopies` each passed once, on an idle machine.

Smaller meshes were run once each:

| mesh | what happened |
|---|---|
| two of a borrower's twelve possible lenders only said that they paused | It was stopped in the seventh epoch. |
| a daemon on a SeaweedFS bucket, nginx, and a public bucket with no daemon | All passed their tests at full pay. One byte of one copy of 4 MiB was then changed at each, and all three lost the pay for one copy within ten epochs. With a cycle of 60 s, the whole read found the two at stock servers in 7 and 30 s. |
| a daemon that sent every download at 16 KiB/s | The service measured 15.5 kB/s, and signed a cut of 25%. |
| a borrower from a gateway whose cache held a third of the items | The gateway's fetches filled the honest holders' lines, and auditors failed those, twice. So it showed nothing. |

## One disk under several names, and a gateway's cache, on stripes

    go test -tags e2e -v ./e2e/archive -run NamesThatShareOneDisk -all-cheats -timeout 1h

Fourteen daemons on shaped lines held 160 files in stripes of 4 of 8, with the times above. They had two cores of a machine that other work overloaded. The first run ended once both names were caught, and the second lasted 60 epochs.

| provider | what it does | first run | second run |
|---|---|---|---|
| ann | keeps its shards, and lends them in a pause | full pay | full pay |
| bob, cyd | ann's other names, with no disk | both stopped in epoch 11 | stopped in epochs 12 and 16, and convicted; `rewards` gave them nothing |
| from-gateway | had a gateway cache all its shards, and borrows them back | full pay for 11 epochs | **never caught, and has 98% of the pay** |

So stripes end the gain from one disk under fewer names than the code has data shards. Three unchanged daemons that linked their equal files saved nothing on stripes of 2 of 8, and two-thirds of their disk on whole copies.

They do not end borrowing from a cache, which no pause reaches. On whole copies, a stock server that forwarded each range to a gateway had full pay for all of 12 epochs, with 6 MB of items.
With `gateway --cache 0` it passed five, and `rewards` gave it nothing. Each is one run on loopback. These ways to close the gap were weighed, and none was built:

| way | why not |
|---|---|
| gateways obey pauses | They are in no catalog, so the service cannot reach them, and anyone may run one or put a CDN before it. |
| gateways cache no shards | A data shard is made of items' bytes, and whole copies are items. Only parity shards would be safe, and only from an unchanged gateway. |
| a gateway asks a holder before each answer from its cache | That gives up what the cache is for. |

The cache must hold the bytes, so the cheat saves no more than that cache's size, and only if the memory is somebody else's.

## What the cheats and faults showed

| what was seen | why | what changed |
|---|---|---|
| An honest daemon failed three verdicts in a row by obeying valid pauses. | It took 30 at once, and an auditor excused four. | Every valid order excuses a read, and a daemon pauses at most a quarter of its copies. |
| One relay of two failed a daemon's keyed hash. | An order went along one way only. | Orders are hedged over all ways. |
| A borrower that kept a tenth was clear after 17 gaps. | Quick refusals bought it new chunks, and one served chunk made the pause a pass. | Skipped chunks, and fewer than three served, count against it. |
| One that refused every lone download was clear after 20 gaps. | The quick tests of a trial gave themselves away, and cancelled each failed screening. | Screenings have a score of their own. |
| One relapser used up the day's stops. | Each relapse was as short as the first. | Repeated stops last longer. |
| Ten of eleven honest providers were stopped when the service's own downloads were cut short. | The check of its own line read only a KiB. | A failed download is checked by another, and a test that most providers fail is disregarded. |

Other faults did no harm. With the service killed or frozen every fourth epoch, and a daemon killed in each, no honest provider was penalised, and a borrower was stopped after 55 epochs.
A thief's pardon and two false convictions were undone, and `rewards` then gave the amounts from before. 40,000 forged and 40,000 replayed orders in a minute cost a daemon no challenge.
