# Calling the roll

> Unusual silence stands only if a quorum answers a call. Hearing peers is not enough. *Superseded by [link](link.md).*

Superseded by [link](link.md).

## Problem

An auditor [discards a slot](own-trouble.md) that has unusual silence if it has lost its quorum. It used to judge that by when it
had last *heard* a quorum. The history checker broke that in three ways, each with perfect providers and no liars.

| fault | seen as |
|---|---|
| A one-way split begins as a slot ends. The side whose packets are lost hears its peers for a heartbeat, and until their TCP stalls. | On 12 machines, with 800 ms to answer, two auditors kept that slot. The split voided the rest of the epoch, so their few silences failed 4 providers. On one machine, `one-way.yaml` had 36 wrong of 104. |
| A split is shorter than twice the time to answer, or comes and goes. | With 600 ms to answer, one split of 600 ms failed up to 8 providers of 8. So did 700 ms on and 700 ms off. |
| A split hides only providers that the last verdict failed. Their silence voided nothing, so it was reported. | A repaired provider was failed again in every epoch of the split, and in the one that ended it. |

## The end of a slot

| option | |
|---|---|
| a wider margin: word from a quorum vouches only for silences older than a heartbeat and 600 ms | Shipped first. 0 wrong of 90 with a 2 s grace, but 28 of 96 with 1 s, where a slot cannot wait that long. It was a guess about TCP. |
| a faster heartbeat | Peers then take turns, which gives the time back. |
| count a peer as heard only as far as its pings echo ours | We had called this the better design. But an echo is moved on by the time that the peer held it, and in a roster of 300 a peer's turn comes every 12.5 s. The proof would be up to 25 s old, and a slot can wait 5.75 s. Not built. |
| call the roll after every slot | No decision to make, but 180,000 more frames a slot among 300 auditors. Not built. |
| **call the roll after a slot with unusual silence** | Chosen. `one-way.yaml` passes unchanged. |

An answer proves that the peer got a frame sent after the silences, whatever TCP does. The call goes out once every challenge has
ended, or three quarters of the time to answer after the slot. Waiting for the very last would leave peers 0.75 s, not 2 s.

## Short splits

These are the checker's scenarios on one machine, with real TCP between network namespaces and 600 ms to answer. Each was run once
at each step. `blips` has 14 single splits of 150 to 1,150 ms, and `flap` has 8 series. Half of each are one-way.

| step | epochs with a good provider failed: `blips` | `flap` |
|---|---|---|
| the wider margin | 7 | 10 |
| a roll call after the slot, and gaps in hearing that add up | 3, all one-way | 5, all one-way |
| **also a call while challenges are overdue** | 0 | 0 |

Our first rule for gaps was a leaky total, which let the first twice the time to answer go. In virtual time that first gap, with the
rest of the epoch voided, still failed 8 of 8. What matters is a gap's share of one slot, since one slot may be all that is left.
So the line is a twentieth of the slot, half of what fails a provider.

Why not take any gap for a lapse? With a third of the auditors down, every other one is needed for a quorum. One peer's stall in a
6-minute slot would then void it for all, and a provider that has just died would stay listed.

Calls made once silences are *recorded* come a whole time to answer too late for a single split. So they follow challenges that
are merely overdue. At full scale some always are, and calling all the time would cost a calculated 21 MB an hour. The line is
therefore the median of the last nine slots' peaks. It is zero for the first two slots after a start.

Splits of 150 and 300 ms are still missed there, and leave about 30 to 60 silences among about 2,400 challenges. TCP sends a lost SYN again after 1 s,
which is longer than that time to answer. With 5 s to answer, a split must last 3 or 4 s to cause any silence.

## Providers that had failed

| option | |
|---|---|
| let their silence void the slot | A flaky provider is judged on its good slots. That was [an earlier fault](own-trouble.md#three-wrong-answers-that-discarding-gave). |
| drop only their silences | The same. |
| report nothing on them without a quorum | Unbiased, but a repaired one that everyone can reach stays failed. |
| treat every provider as in the next row | A brief lapse would cost a whole slot though nothing was silent. |
| **report on one only after it has answered without the quorum** | Chosen. An earlier slot decides, so the sample is unbiased. |

A dead provider then has no reports in a split, and keeps its standing, marked unverified.

## What a second reading found

All of the above passed the checker's scenarios. A review that looked for wrong answers in both directions then found these.

| finding | now |
|---|---|
| A split that *refuses* connections makes nothing overdue. Coming and going, it failed 8 of 8. | Refusals count too. |
| Only sound providers were watched, so such a split failed a repaired one again. | Ailing ones have a count of their own. |
| Slow providers raised the usual peak, and hid a split in 18 of 20 runs. | They are watched with the ailing. |
| A peer that reconnected was not called again. | A new connection gets the latest call. |
| Peers that take turns vouch for a second ago. With 600 ms to answer, a healthy mesh of 31 was in a gap 90% of the time. | Nobody takes turns if a heartbeat is under a second. |
| Newcomers and leavers counted towards a quorum, so both sides of a split could have one. This was older than roll calls. | Only the slot's roster counts. |
| With one auditor down, liars can deny the rest a quorum. A failed provider that serves only them and one honest auditor then passes. | Left, and stated as a limit. To the others it looks exactly like a repaired provider behind a split. The older code gave the same result if a second provider fell silent too. |
| A slot is discarded if a bare quorum stalls as it ends, though its silence was early. | Left. It costs that slot, and the next finds the provider again. |

Calling whenever anything is overdue would have been simpler than two counts, but is the 21 MB an hour above.

Our replacement for the old margin's test had also been weaker than it: nothing failed when the answer to the call was ignored. And a test of
pings had been failing in 3 runs of 150, because its imitation of a link could swap two frames sent at one instant.

## Shut-outs

The checker's next full run failed one provider of 686 as *shut out*, with no silence in its 150 challenges. An overload had just failed all 24, so all
were ailing, and the split that followed voided no slot. Their silences were withheld, but follow-ups begun before the split found them
unreachable, and only a discarded slot took such a finding back. Now any slot without a quorum does, and a shut-out that rests on silence brings a
roll call. Six small scenarios on real processes had not reproduced it; `TestASplitIsNoShutOut` did, in one of its six timings.
