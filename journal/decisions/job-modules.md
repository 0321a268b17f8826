# A module is sent once, and starts in under a millisecond

**Problem.** Each job uploaded its module. At 2.6 MB and 500,000 jobs a day that is 1.3 TB, and one client ran about 50 jobs a second. The targets were 4 kB a job, and 500 jobs a second.

**Design.** The client first asks with no body. A daemon that lacks the module answers 428, and makes that client's other requests wait for the upload.
An old daemon answers 400, and the client sends the module under a new nonce.

| option not taken, by argument | why |
|---|---|
| The client remembers who has the module | Each `job run` is a new process, and a daemon may have restarted. |
| The daemon leaves an `Expect: 100-continue` body unread | The client sends it anyway during a long job, and the connection cannot be used again. |
| A separate upload request | It needs its own authority, and its own limits on slow senders. A job's turn has both. |
| Auditors fetch the module from the provider | A cheat would hide it. The client still sends it once to each auditor that it uses: up to 780 MB with 300, by calculation. |

## Following the bottleneck

Real processes: `job batch`, four daemons with `--jobs 1` and four auditors, all on the same four cores of a machine with a load of 90 to 290.
The module was a Go word counter of 2.6 MB, on 2,000 items of about 4 kB, each used once. Every output was checked. Times are processor milliseconds for a job, in batches after the first.

| step | jobs a second | client | daemons | job processes | auditors, with re-runs |
|---|---|---|---|---|---|
| `840c2e0`, on 300 items | 34 to 43 | 8.8 | 18 | 15 | 65 |
| Modules by hash, and hashed once; memory kept between jobs; auditors keep a process | 151, 187 | 3.1 | 1.5 | 5.3 | 7.1 |
| Auditors hash the module once, and not four times for each re-run | 210, 236 | 3.0 | 1.4 | 5.2 | 4.6 |
| Data segments are joined | 289, 365 | 2.4 | 1.2 | 2.6 | 4.1 |
| Records go over kept connections | 402 to 468 | 1.6 | 0.9 | 2.1 | 2.4 |
| The same later, in turn with the first row, on a busier machine | 300 to 372 | 2.2 | 1.3 | 2.7 | 3.4 |

The client sends 1,945 bytes for a job, against 2,624,346. A first batch includes compiling, and ran 163 to 260 jobs a second.
**We did not reach 500 a second.** The four cores were nearly full, and the client took about a quarter of that time. We did not measure a client on cores of its own.

The changes of the second row were not measured apart, except for memory. `go test -bench GoModule -cpu 1 ./internal/challenge/sandbox` gives the time to start a Go module:

| | new memory | kept memory |
|---|---|---|
| segments as Go wrote them | 6.9 ms | 3.0 ms |
| joined | 1.7 ms | 0.64 ms |

Go's linker wrote 30,499 data segments for the word counter, and wazero evaluates the address of each at every start.

**Wrong guesses.** Joining only segments that come in rising order gained nothing: Go's do not, so they are sorted first. Room for more idle connections gained nothing by itself, since records were sent with `Connection: close`.

**What is left.** Comparing the module with the last one takes 15% of the client's time. Writing small inputs to disk takes 28% of the auditors'.
