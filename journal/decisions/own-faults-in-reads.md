# A reader's own faults, and answers that are not about the item

> A reader's own faults, and answers that are not about the item, are not charged to a provider.

## Problem

Six faults of an auditor's own machine were reported as a provider's silence. Two harmless answers were reported as bad data,
which can mark a copy lost.

## Choices

| fault | choice | not chosen |
|---|---|---|
| a lost DNS packet | another lookup every eighth of the time to answer, with the first left running; later ones give each server only that long | serving stale records, which would pass a provider whose own name servers are down |
| an address that outlived its record | cache for the record's lifetime, read off the resolver's socket | looking up again after a failure and retrying: a name that rotates would earn every dropped request a second chance |
| a dead first address | race the addresses, 250 ms apart | equal shares of the time, which left a live second address half of it |
| no CA certificates | not asked, decided before connecting, and reported at start | built-in roots, which age with the release and miss private authorities |
| a local firewall or route | not asked if `connect` itself fails, or if an ICMP error is pending while the handshake still goes on | treating `EACCES` or `ENETUNREACH` as local whenever they come, since ICMP from anywhere gives them too |
| a maintenance page | no answer, unless the answer is shaped like a slice or a range of some file | the content type alone, since an item may be HTML |

A firewall's `reject` rule answers with ICMP while `connect` still holds the socket, so Linux records only a soft error. No
remote host is that quick, which tells the two apart for one more system call. A rule that drops, or forges a reset, cannot be
told from the provider's; scoring's rule for cut-off auditors covers those.

## A wrong guess

The system resends a lost first packet after a second, which seemed enough. In a test mesh with 600 ms to answer it is not: the
history checker saw a split of 150 ms, too short to break the link, fail a perfect provider. A silent handshake is now begun
again at a quarter and at half of a short time to answer. A refused one is not, and no request is ever sent twice.
