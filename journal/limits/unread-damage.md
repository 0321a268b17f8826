# Damage that nobody has read cannot be known

Take a copy in two worlds that differ in one byte. Until some read covers that byte, the provider can give the same answers in both, and a daemon that lies says the same in both too.
Every auditor then has the same inputs. Promise 6 has the intact copy pass and be paid, so the damaged one does as well.

**A daemon cannot prove a whole read** with the formats that there are. It can keep the hashes of bytes that it has lost, and no auditor has the item to check any other digest against. Only the bytes show it.
More than `f` auditors would have to fetch them, which is 16 GB for one copy of 160 MB on a roster of 300: 18 hours of a line of 2 Mbit/s. And the daemon could damage the copy the moment after.

**What is not impossible** is to read sooner. A daemon scrubs a folder once a month. Two kinds of store have no such bound by default, and neither was changed:

| store | what a monthly read would take |
|---|---|
| a bucket | `--scrub-every` does it. It is off because the volunteer pays for every byte that leaves the bucket. |
| a stock server | The archive's service would have to download it: 12 Mbit/s for 4 TB, from a server that cannot put challenges first. That has not been built. `provider check --full` does it on the server's own machine. |

We tried the monthly scrub as a bucket's default. It is one line, and the command's one test with a bucket still passes. We undid it, since an upgrade would then bill each volunteer for a download of the whole store every month, unasked.
It would do nothing for stock servers or lying daemons. There was no time to build the reading of stock servers.

The archive gives up no copy on the strength of samples, so unread damage does not make it drop the last sound one.

**Test.** `TestKnownBugADaemonThatLiesAboutAWholeReadIsPaidForADamagedCopy`.
