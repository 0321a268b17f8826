# The resolver is part of the link, and IPv4 is a requirement

This supersedes the fixes in [bug-own-network-accuses](../bugs/auditing/own-network-accuses.md).

## Problem

After a failed lookup, the auditor decided whose fault it was. It tried the last known address, and looked up other names of the mesh.
That is blame by outcome, which [link](link.md) had already given up for the network. Four known issues came from it:

- A resolver that answered only from its cache passed for sound, and accused providers.
- With few named auditors, a broken resolver accused providers after two hours, or after a restart.
- The only name of a mesh passed for two hours after its name server died.
- An auditor without IPv6 failed a provider that had only that, and one with IPv6 passed it.

Separately, names were looked up under the search list first. With `ndots:5` and a wildcard record, a sound provider failed every epoch.

## The rule

A read of a name counts only if a lookup of a random name in the same zone, begun with it or just after, got an answer. That holds for passes too.
`blame.go` is gone, with the last known address.

| choice | the other option | why |
|---|---|---|
| Look up only while a zone is read, at most twice a second. | Every few beats, for each zone in the catalog. | A zone with one provider is read once in six minutes. The fixed rate would send it 70 times as many useless queries (calculated). |
| Test for every read. | Test only after a failed lookup. | That excuses failures and keeps passes. Where the test fails and real names work, a provider could hide every outage behind its name server. |
| Decide in `audit.Machine`. | Hold each outcome in `route` until the test ends. | The wait would look like a slow provider. And bad data would have lost its claim, so a missing copy at a cached name would stay unmarked. |
| A private name's zone is its parent. | Its top-level domain, or a setting. | No server may know `internal`, and then nothing would count. The public suffix list tells the two kinds apart. *Superseded by [bug-private-zone](../bugs/auditing/private-zone.md).* |
| Names in the hosts file, and names with no dot, need no test. | Test them too. | They may work on a machine whose resolver answers nothing else. [A later fix](../bugs/archive/name-with-no-dot.md) tests the second kind in its search domain. |

**A wrong guess.** We first asked the public suffix list about the top-level domain alone. It has no rule for `za`, only for `co.za`, so such a provider would have owned its test's zone. It is now asked about the whole name.

**IPv6.** No test can help, since a dead provider can point its name at IPv6. So auditors read over IPv4 only, and all of them reach the same answer. That shuts out providers that have only IPv6.

## What it costs

While a resolver is down, named providers are unverified, where the last address used to keep them judged. Their lost copies are found only while the name is cached.
We did not keep the last address for that. A home's address passes to a stranger, whose 404 is no proof of a loss.

The old code turned a missing copy at the last address into silence, so it marked nothing either.
