# After a break of the auditors, their make-ups failed a faultless provider

**Found by** an independent test of [the end of the datagram path](reaching-providers.md), by a model. It was a regression of that.

**How it showed.** With 50 s epochs, a provider's plan kept its uplink 65% busy. The auditors were paused for 10 s. It then had about 250 silences, and failed, undisputed.

**Cause.** Make-ups can triple the load. The brake on them lived in the datagram path, and went with it. Reads over connections never had one.

**Fix.** A pass that takes a fifth of the time to answer longer than the provider's fastest shows a queue. Make-ups and contests then wait for twice the time to answer. Planned challenges go on, and silence sets no brake, so a provider that drops requests gains nothing.
A first version timed only passes under a proven link, and allowed the link's tolerance. That was too late where the time to answer is short.

**A gap in that fix.** When the default rules became 5, the test's mesh got another fingerprint and so other draws, and the test failed 23 times in 150. The wrong guess was that rules 5 did it: under rules 4, one of 12 other fingerprints failed too.
Auditors that start together send their overdue reads at once, so an auditor's first pass could already have queued. That time then became the provider's "fastest", and the brake never came on.
Now a first pass that takes over a fifth of the time to answer sets the brake too. The test then failed 0 times in 40, and 0 in 120 over 40 other fingerprints.

**Cost.** A provider whose answers vary that much gets fewer make-ups and contests, if slots are short. An auditor keeps 56 bytes more for each provider.

**Test.** `TestMakeUpsDoNotOverloadAProviderThatServesItsPlan`.
