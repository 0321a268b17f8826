# Daemons' idle connections cut off the archive's changes

**Found** by an independent test of limits, by a model. With 80 daemons and `--max-connections 64`, `archive submit` of 1.3 MB on a line of 2 Mbit/s failed 12 times in 12.
By calculation the default limit was reached from 12,300 daemons, for the six minutes after each verdict.

**Cause.** Every daemon [asks every auditor](../clients/paused-daemon-follows-retired-keys.md) before it takes a verdict, and left each connection idle for 30 s.
A full auditor closed a connection of the address that held most places. An upload takes six places and a download two, so that was whoever was really sending something.
Clients that wait for the next verdict had the same effect. Daemons, relays, gateways and the reception made room by the same rule, and so cut off a proxy's oldest download while its other connections were idle.

**Fix.**

- A full server closes the connection that has been idle for longest.
- If one address holds more places than all the others leave idle, it loses a connection instead, an idle one if it has any. So a flood from one address still evicts only itself.
- If that address has only the places of one transfer, a request that waits for the next verdict gives way to it. Its client simply asks again.
- The archive sends a change again if the idle connection that it chose has just been closed.
- A daemon closes each connection on which it asks for the latest head. It names the head that it has found, and an auditor that has the same one answers 304.

| what 40,000 daemons cost an auditor in the six minutes after a verdict (calculated from one request) | before | after |
|---|---|---|
| requests | 40,000 | 40,000 |
| idle connections that they want kept | 3,300 | about 11, from their rows' proofs |
| bytes of answers, at 1,190 and 318 each | 48 MB | 13 MB |
| processor time, at 112 µs for both ends of a request on loopback | under 4.5 s | the same |

The requests stay. A daemon cannot tell that its clock stood still, and any one auditor may be the only one with the true history. They take about 1% of a core.

| option not taken | why |
|---|---|
| Always close an idle connection first | A flood from one address would close everyone's connections between two requests, and an upload to a daemon cannot be sent again. |
| Give the four uploads of changes places of their own | An upload takes a second place with its first 4 kB, before its header is checked. It does nothing for downloads. |
| Count a wait as idle | We built this first. A flood from three addresses could then end every client's wait, and 99 lying auditors have 99. |
| Count connections and not places | 170 networks could fill an auditor with uploads. |

**On real auditors.** A script played 40,000 daemons of the last release: 111 new connections a second to each of four auditors with default settings, each from its own address and then idle for 30 s.
With `df57152e`, the uploads were cut off and `archive submit` failed. With the fix, all four had it after 23 s on a line of 2 Mbit/s, of which the bytes need 21. Each ran once.

**Cost.** A flood from a few networks can now close other clients' idle connections. One from about a hundred can end their waits, where it took a thousand, and they then ask again within 0.55 s.
No rule avoids that, since such a flood looks like a hundred uploads. A request for a verdict that is out is answered at once, and never gives way.

**Tests.** `TestFollowersOfVerdictsCutOffNoSlowTransfer`, `TestIdleConnectionsMakeRoomFirst` for the daemon, the relay and the gateway, `TestAChangeIsSentAgainIfItsIdleConnectionWasClosed`
and `TestATrackerLearnsEachVerdictInTimeWithFewRequests`. Each fails without its part of the fix.
