# Retired keys could stop a new client, or mislead a command with a slow clock

**Found by** the author of [an earlier fix](retired-keys.md), a model.

**How it showed.** A client that was shown a forged handover beside the true one stopped with `ErrTwoHistories`. A single command whose clock was over two epochs slow took a forged verdict from the third of the auditors that it heard.

**Cause.** Rival histories were compared only by their certificates, though only the archive appoints a roster. And only the clock told a command that the roster might have changed.

**Fix.** On a conflict the client checks each history's charters against the archive's signed changes. It takes the one whose signers were appointed, if every rival's were not, or were replaced by them. `Latest` asks every server before it takes a newer verdict, as `Poll` does.
If today's roster has signed both histories, or a retired key of the archive has signed the rival's charter, the client still stops.

**Other ways.** The known issue's test let the forgers sign with the new roster's keys too. No client can tell those two histories apart, and `TestAClientThatIsShownTwoHandoversBelievesNeither` demands the refusal.

**Cost.** The first command after each verdict asks all auditors, and waits 2 s for a silent one.

**Tests.** `client/rival_handover_test.go`.
