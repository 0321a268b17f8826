# One screen for the archive

**Problem.** An operator needed three commands and the metrics to see the archive, and none gave free room or health by data set. The critical alert for items with no copy rang throughout every ingest.

**Choice.** Package `archive/status` counts everything from one judge, and the command, the page and the webhook show that one value. A list of needs decides the exit code and the calls.

| question | options | chosen, and why |
|---|---|---|
| What is an ingest, and what a loss? | a grace period after import; the copies' states | The states. An item is being placed if none of its listed copies is worse than assigned. A grace period would hide a real loss, and ring for a slow ingest. Only a file with no copy at all has a limit, of a day. |
| What is a data set? | a setting; the first folder of each path; the folders in the deepest common one | The last. Paths are absolute, so the first folder is usually `/data`. It needs one pass: when a path shortens the common folder, all sets so far merge. |
| Where is the page? | the metrics' port; one of its own | Its own, on loopback. It shows folders' names, and a service without a key may serve metrics to anyone. |
| How does the command know the service? | ask it over HTTP; a file that it rewrites | The file. It needs no flag, and shows a paused process as stopped. |
| Is a drop a need? | yes, for a day; only a call of the webhook | Only a call. The staff's own drops would otherwise give exit code 3 for a day. |

**Cost.** The count repeats the scans of `repair status`, and adds one of the names. By the [figures for those](../runs/stripes-at-full-size.md) that is over 96 s of processor time at full size. We did not measure it, and did not reuse the service's census, which keeps no item that lies in a stripe.
