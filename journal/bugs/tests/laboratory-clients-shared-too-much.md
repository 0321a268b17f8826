# The laboratory's clients shared too few descriptors and cores

**Found** by [a run at full scale](../../runs/crowd-and-power-cut.md). One client process ran out of descriptors, 3,591 of 361,000 reads failed, and a calm verdict took 3.2 s to reach 99% of clients, though the median auditor had it after 0.8.

**Cause.** A process had 500 clients and 20,000 descriptors. A client that searches for a late verdict asks every auditor, and keeps up to 192 of those connections for 30 s. So about a hundred such clients use up the process. One client alone is far from any limit.

Each client also needs about 3 ms of processor time for a verdict, half of it for the signature (one profile, with 61 auditors). The last of 500 on four cores waits 0.4 s for the others, and longer on a slower machine or beside 500 look-ups a second.
That is calculated. The run did not record when answers arrived, so we do not know how much of its 3.2 s was this queue.

**Fix.** The laboratory starts as many processes as keep clients times auditors under 12,000 in each. The report gives the time at which the kernel had each client's last answer, beside the time at which the client had verified it.
With hundreds of processes the slowest one says little, so the times of requests are now joined over all.

**Cost.** A full run has about 250 client processes in place of 20.

**Tests.** `TestNoProcessHasMoreFollowersThanItHasDescriptorsFor` and `TestRequestsOfAllProcessesAreWeighedByTheirNumber`.
