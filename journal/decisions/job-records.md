# The client countersigns a job's record, and names the epoch that pays it

## Problem

21,000 records an epoch go to every auditor, within 25 MB for all traffic between peers. Each earns a reward and may convict
its provider. So a record must be small, must not be forged or paid twice, and must let a stranger re-run the job.

## Options

| signatures in a record | what goes wrong |
|---|---|
| the provider's | it invents jobs, and one lying auditor carries them |
| the provider's, and the client's on the request | it gives the client a wrong result, and has an accomplice publish a right one under the same job; pay needs two checks for each record |
| the provider's, and the client's on all of that | chosen |

With a countersignature, pay needs one check for each record. The provider's signature matters only for the tenth that is
re-run.

Against replay, the verdict could remember the IDs that it has paid: 670 KB more for each epoch remembered. Instead a record
counts in exactly one epoch. The first idea was the request's epoch, but then a provider could stall a job past cutoff and
escape the re-run. So the client names the epoch after it has the result, at most 32 epochs on. An authorized client can still
countersign one job for several epochs. It could as well send the job again.

## Size

Measured by `go test -v -run Compact ./internal/challenge/job`: 192 bytes a record in a list of 100 with three programs, and 240 alone.
That is 4.0 to 5.0 MB an epoch. Signatures are 128 of those bytes. The rest was cut by:

- writing client, module and limits once in a list;
- naming the client by 8 bytes of its key, since an index would shift when the charter changes;
- keeping 16 bytes of the result's hash. The right result is fixed by the job, so a cheat needs a second preimage.

The memory and output limits are in the record, at 7 bytes a program, because a module can observe them. Taken from the
parameters at the time of the re-run, a change of parameters would have convicted honest providers.
