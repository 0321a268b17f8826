# Downloads stalled a relay's tunnel on a thin line with a short queue

- **Found by** an independent test on real processes, by a model, with the queue on the daemon's own interface.
- **Showed:** four readers of a relayed daemon on 350 kbit/s, with BBR. About half of the packets were lost, the tunnels backed off, and the sound provider failed. That took a queue of 6 kB. With 20 or 100 kB it passed.
- **Cause:** four answers could always send, and their spare segments alone overflow such a queue. Also, Linux counts nothing that its own queue drops as sent again, so there the daemon saw no loss.
- **Fix:** losses can cut the places down to one. Bytes that were sent, and are neither acknowledged nor in flight, count as lost.
- **Cost:** while over a tenth of all bytes is sent twice, readers take turns one at a time.
- **Tests:** `TestOnlyLossesLeaveASinglePlace`, `TestDropsInTheMachinesOwnQueueCountAsCrowding`.

| runs with a failed epoch, on real processes | 6 kB on its own interface | 6 kB in a router |
|---|---|---|
| before | 3 of 3 | 1 of 1, in every epoch |
| only counting its own drops, which was the first guess | 3 of 3 | not run |
| both | 0 of 2 | 0 of 2 |

**Left.** One download's window is 100 ms and two segments, which overflows a queue of three packets. The provider then failed 1 of 4 epochs.
In virtual time, with no congestion control, the fix lowers the loss there only from 68% to 49% (`TestKnownBugAThinLineWithAVeryShortQueueLosesManyPackets`).
Taking the bytes that were sent again off the window gave 44%, and was dropped. A rate that follows losses has not been tried.
