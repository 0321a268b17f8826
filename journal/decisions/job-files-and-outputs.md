# Input files and large outputs need no new record format

**Problem.** A job could only filter a stream: 10 s, 1 MiB of output held in memory, and no seeking. Compressing a 160 MB item had to work, without a half-upgraded mesh ever marking a right result wrong.

## The input as a file

A module can see whether it has a file, so the job must say so. The flag is bit 40 of the encoded memory limit.
An old program reads, verifies and pays such a record, and refuses to run it, because the job is over any limit on memory. Clients use the flag only under rules 5, when every auditor can re-run it.

| option not taken, by argument | why |
|---|---|
| Every job gets the file | Old and new releases would get different results. |
| A second version of the record | Old clients could not read a batch or a conviction that has one. |
| A reserved argument | An old auditor would run the job without the file, and convict its provider. |

The file system is our own and makes no system call, so its answers cannot differ between machines. A test pins them under both engines.
A bucket gives an item only as a forward stream, so the daemon opens a new window at each jump.

## Large outputs

A result's digest covers the status and length before the output, so it cannot be computed while the job runs. Provider, auditor and client put an output of over 1 MiB in a nameless file.
The digest and the reply are unchanged, and so large outputs work between old and new programs. A full disk gives no result.

We rejected a new digest that can be streamed. It would save the disk, but auditors would still need the file for old clients' jobs, and the client needs one to hand out only verified bytes.

## Limits

The mesh's limits rose to 2 minutes, 512 MiB and 1 GiB, and jobs ask for less by default. A process's bound on memory follows its job's limit, so ordinary jobs cost a host no more than before.
The cost is that one re-run can take 6 minutes for each engine, and 1.25 GiB.

## Checks on real processes

- Go's gzip of three 160 MB items, with no flag: 31 s for random bytes and 34 s for a tar file. With other meshes on the same four cores it took 50 to 101 s.
  Each output unpacked to its item. Four auditors re-ran each, and nobody was barred. Peak memory without the job's process: client 41 MB, daemon 50 MB, auditor 74 MB.
- Two auditors and two daemons of `840c2e0`, beside two new of each, with both clients and outputs of up to 3 MB: 16 jobs of 16 were right and paid, after 60 re-runs.
