# Downloads failed a provider on Windows, or behind a proxy

**Found** as a stated limit of [pacing](../../decisions/busy-providers.md). An independent test under load, by a model, then showed it on real processes.

**How it showed.** Behind nginx on 2 Mbit/s, with a router that queues 4 s, three downloads failed a sound provider in 3 of 3 epochs. So did one `place`.

**Cause.** Pacing went by `TCP_INFO`. The daemon reads that only on Linux, and behind a proxy it describes the connection to the proxy.

**Fix.** Such transfers pass a limit on rate that follows the line. Twice a second a busy daemon times TCP handshakes with two auditors, and with four more if one is 200 ms late.
The rate begins at 1 Mbit/s, rises while it is used and handshakes are prompt, and falls when fewer than two are. The archive now also paces its uploads, since nginx takes each whole before the daemon sees it.

| option | verdict |
|---|---|
| a fixed 1 Mbit/s | It would hold a line of 20 Mbit/s, or a data centre behind a proxy, to that for good. It remains for a daemon that reaches no auditor. |
| Windows' `SIO_TCP_INFO` | Not built. We have no Windows to test it on, and it does nothing for a proxy. |
| a flag that says that there is a proxy | Few would give it. A peer that is nearer than the auditors is taken for one, and a wrong guess costs only the slow start. |
| handshakes with auditors | Chosen. |

Real processes, on 2 Mbit/s shaped by the kernel, with a queue of 4 s. Each row is one run of three epochs, on a busy machine. The times are those of a read of 1 KiB on a new connection.

| provider and load | epochs failed before | now | median; slowest | line used |
|---|---|---|---|---|
| behind nginx, three downloads | 3 | 0 | 0.08; 0.73 s | 1.81 Mbit/s |
| the Windows build under Wine, three downloads | not run | 0 | 0.08; 0.85 s | 1.84 Mbit/s |
| behind nginx, eight uploads | 3 | 0 | 0.49; 0.63 s | 1.93 Mbit/s |

**Wrong guesses.** The first version knew a proxy only by the auditors' addresses, and so did nothing for a daemon that was started with `--archive-key`. That one now goes by the request's HTTP version and headers.
The rate first grew as fast near the line's speed as far below it, and reads took up to 1.5 s. Growing by 4% there halved that. With only the daemon pacing, uploads through nginx still failed every epoch.
One prompt auditor was first enough. A test of this fix, by another model, put an auditor in the provider's own home, where it never meets the queue. Two on different hosts must now be prompt.
Every local peer was first taken for a proxy if the auditors had public names, even names that never answered, and so was a local source of a fetch. That held the daemon's own tests to 1 Mbit/s.

**Cost.** A busy daemon that cannot see its line makes four to seven connections a second to auditors. After a start, its transfers take about 7 s to reach 20 Mbit/s, and 15 s for 1 Gbit/s (calculated).
They use 70 to 90% of the line. One that knows no auditor sends 1 Mbit/s unless it is given `--download-rate`, and logs that.

**Tests.** `TestBehindAReverseProxyReadsLeaveTheUplinkToChallenges`, `TestUnseenDownloadsUseTheUplinkAndKeepItsQueueShort`, `TestUnseenUploadsUseTheDownlinkAndKeepItsQueueShort`,
`TestASenderKeepsTheQueueBeforeAProxyShort` and `TestADaemonThatKnowsNoAuditorKnowsAProxyByItsRequests`.
