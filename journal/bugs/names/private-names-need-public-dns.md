# Private names were not judged while the public DNS was lost

**Found by** the work on [private zones](../auditing/private-zone.md), which left it as a known issue.

**How it showed.** After its resolver lost the public DNS, an auditor counted no read of a private name until it was restarted. A dead provider was not failed.

**Cause.** The resolver was tested at the best level that had ever passed, for good.

**Fix.** If a random name answers in every private domain that holds a provider or a relay, none of them depends on the public DNS. The auditor then tests by the mesh's own names, until the public DNS is back.
Asking each provider's own domain at each read would let one that serves it keep its passes and void its failures. So the change is made once, for all, and needs two domains.

**Cost.** One lookup in each domain every 10 s, while the test fails.

**What is left.** If a domain is silent from the moment that the public DNS is lost, [nobody can say whose fault that is](../../limits/own-trouble.md), and private names stay unjudged until it answers.
So they do with only one private domain that holds at most half of the providers, and for names with no dot that were tested by the public DNS. A restart still ends that.

**Test.** `TestPrivateNamesThatDoNotNeedThePublicDNSAreJudgedWithoutIt`. What is left has `TestKnownBugOneSilentDomainKeepsPrivateNamesUnjudgedWhileThePublicDNSIsLost`.
