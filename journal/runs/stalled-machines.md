# Two providers' machines stall at full scale

## The question

[Two runs](knocks-on-real-machines.md) suspended 331 and 346 sound providers, on a machine that trials kept down. Does the [cap for each address](../bugs/auditing/trials-held-a-machine-down.md) end that, and what does it cost the times for which bad providers stay listed?

One machine cannot say, since the load comes from 300 auditors. We used the machines that were there for [the close](everything-on.md): 100 for auditors, 36 for providers and 8 for clients, with four cores each.

## The run

`scenarios/full-listed.yaml` ran once, unchanged. No host starved a machine this time, so we stalled two for 25 s in the middle of the bad day. Each served 1,100 providers.

| the machine | connections a second: before; most afterwards | thousands of packets a second: before; most | back to its usual load after the fault's end | in the earlier run, with knocks |
|---|---|---|---|---|
| sent everything 3 s late | 1,950; 6,700 | 21; 57 | about 16 s | 62 and 102 s |
| sent nothing | 1,850; 5,500 | 20; 49 | about 12 s | 42 and 12 s |

The earlier run counted the time until a machine received under 60,000 packets a second. These two never reached that.

**No sound provider was suspended, and the unchanged check of promise 8 held.** No listen queue overflowed.

| time listed, s: median; 99% | now | the last run, on other machines |
|---|---|---|
| 1,000 go silent | 18.2; 28.3 | 18.7; 27.1 |
| 200 reset each connection | 11.7; 21.8 | 12.2; 20.9 |
| 200 have a hung disk | 17.6; 30.3 | 18.4; 26.1 |
| 12,000 go silent together | 27.6; 47.1 | 35.6; 50.2 |
| those are back | 15.9; 53.9 | 19.6; 29.4 |

The medians are no worse, and three of the 99th percentiles are 1 to 4 s longer. The slowest dead provider took 62 s; some died on the stalled machines, but we did not check whether it was one.
**When 12,000 providers return, the slowest 1% now take 54 s in place of 29** to be used again. The target is 90. We did not trace whether the cap causes that.

Of 61,615 reads, 730 failed. With 40% of the providers silent for three minutes, all three holders of an item are so for about 790 reads (calculated).
