# The webhook said "ok" about a provider that was down

**Found** by an independent test of the daemon, by a model.

**How it showed.** With the port closed throughout, the hook got `suspended`, then `ok`, and `failed` up to a slot later.

**Cause.** A bulletin leaves out a provider that its verdict has failed. The daemon reads bulletins more often than verdicts, and joined the new bulletin with the old verdict.

**Fix.** Being left out of a bulletin says nothing until the daemon has that bulletin's verdict. The provider's page goes by the same rule.

**Cost.** A true `ok` just after a verdict can be up to a slot late.

**Test.** `TestTheWebhookSaysFailedWhenASuspendedProviderFails`.
