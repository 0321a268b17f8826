# Relays got intact copies marked lost

**Found by** the project's own list of limits. An independent test of relays, by a model, then showed it on real processes.

**How it showed.** Both of a provider's relays forged its daemon's "no such item" for two intact copies. Both were marked lost.

**Cause.** A daemon signs no answer to a read, and a refusal that came through all relays counted as its own.

**Fix.** Such a refusal is *hearsay*. It still fails a challenge and raises a claim, but the vote on it says that nothing was proved. So the copy is unavailable, and lost only once its daemon admits that.
No rule or format changed.

| option not taken | why |
|---|---|
| Have the daemon sign refusals | Released daemons do not, and a cheat never would. |
| Count the refusal as silence | Silence counts only beside a prompt control, so a real loss behind slow relays would go on passing. |

**Cost.** If a relayed daemon hides a loss, `repair` waits for `--patience` epochs before it replaces the copy. The copy is unpaid and unused meanwhile.

**Tests.** `TestWhatAllRelaysSayOfACopyIsHearsay`, `TestACopyThatOnlyRelaysDenyIsUnavailableUntilItsDaemonAdmitsTheLoss`.
