# Auditors dropped the admissions of daemons that had not been upgraded

**Problem.** On real processes, a daemon of the last release lost 100 of 200 copies under upgraded auditors, and owned up. It failed in all four verdicts, and no copy was marked lost.
Auditors are upgraded first, so every provider would have been in that state for a time.

**Cause.** [The fix for a tunnel's 404](../relays/tunnel-confirms-admission.md) let only `Auditmesh-Missing` confirm an admission, and no released daemon sends that header.

**Fix.** Every release sends the same line of text with its 404, and another with its 410. That status and exact text now confirm an admission if the header is absent. A tunnel's page confirms nothing.
It also serves a new daemon whose proxy strips the header. In a challenge the text still counts as silence, since the address may lead to another provider's daemon.

| option not taken | why |
|---|---|
| Accept any 404 again | A forgotten daemon gets intact copies marked lost while a tunnel answers for the new machine. |
| Accept a 404 if the address serves another copy | A daemon that has lost everything serves none. |

**What is left.** A forgotten daemon's admission is confirmed if the provider's address also leads to another provider's daemon that sends no header.

**Test.** `TestADaemonsOwnWordsConfirmItsAdmissionWithoutItsHeader`.
