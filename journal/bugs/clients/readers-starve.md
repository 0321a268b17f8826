# The gateway's readers starved each other on a slow line

**Found by** an independent test of the gateway, by a model.

**How it showed.** At 1 Mbit/s, 20 of 50 parallel reads failed, and three sound providers were blamed.

**Cause.** Each download had a `line.Line` of its own, and so believed that it was alone.

**Fix.** A read that times out beside others goes on to one line for the whole client. So do the further reads of its download and of its holder. Other reads stay outside, so a dead holder's trial does not stop them. A trial counts for nothing if a read outside timed out meanwhile.

**Other ways.** The first version kept a line for each download before the shared one, and still lost 4 of 50: the trials ran beside reads that had yet to time out. The second sent only starved downloads to the line. In simulation, new readers then kept a single holder looking silent, and all 60 reads failed.

**Cost.** On a busy client, a read of a hung only holder takes at least one time limit more to fail.

**Tests.** `internal/access/download/company_test.go` and `TestReadsOfOneClientDoNotStarveEachOtherOnASlowLine`.
