# A job's files travel as its module does

> A manifest stands where the module's hash stood, and files are cut into parts that auditors keep and pass on.

**Problem.** A job was one module, one input, 256 bytes of arguments and one stream of output, so Python and most real analyses did not fit.
The client also sent the module to each provider and auditor that it met: by calculation 17 GB for 1,000 jobs with a module of 13 MB.

## The record

| option | |
|---|---|
| **A feature bit, and the manifest's hash in place of the module's** | Chosen. Records keep their size, and the verifier and the history checker need no change. Keeping, serving, denying and holding a module all apply to a manifest as they are. |
| A tagged field beside the module's hash | 35 more bytes, and a second kind of missing part in batches and in the scorer. |

The scorer changed in one line. It took a job with no input for one whose input was dropped, and so ended its hold at once.

## Local files

These were compared by argument. Only the first was built.

| option | |
|---|---|
| **Parts of 1 MiB, each handled as a module** | Whatever handles modules in memory can handle a part, and a transfer resumes at each one. |
| Whole files, in the cache of inputs | That cache drops files when it is full. A provider must not, or it loses its pay. |
| Small files inside the manifest | A second way to say the same. Small files share parts instead: in a test, 10,000 of them made two. |
| Runners fetch from other runners | Homes have thin uplinks, and a runner would have to trust another's word about who has what. |

We first meant the client to pick three auditors at random, as it does for records. But each `job run` is a new process, and would have uploaded Python again.
So the part's hash picks them. Three are too few for a whole job: with a third of the roster lying, all three lie about one part in 27, and a job of 32 parts then fails two times in three (calculated).
So the client offers a job's parts to 16 once a provider reports one missing.

The published Python runtime goes with the job as local files do. Mounted as an item, 11 MB would go from a few holders to each of 8,800 providers.

## What a client could do to an honest provider

| the client | the harm | what prevents it |
|---|---|---|
| misstates the size of a part that the provider already has, and never reads it | Auditors could not fetch it, and the hold would never end. | The provider checks each size. |
| mounts an item that the archive then drops | The scorer sees only the input, so the hold would never end. | Auditors excuse a held job whose mounted item is no longer listed. |

The second has a cost. A cheat that is the only holder of a mounted item can destroy it, and is paid for that job once the archive drops the item.

We missed one thing until a test on real daemons found it: `--file FOLDER` published the `client.key` in that folder. Local files now go through the search for keys that `import` uses.

## The file system

It is in memory, and spells out every answer. A folder on the host's disk would have needed calls that the process's confinement forbids, and its order and inode numbers differ between machines.
Passing the quota ends the job, since wazero cannot return `ENOSPC`. A seeded test compares 12,000 operations with Linux's own.

The output is not a tar file. Tar can say the same folder in many ways, and has links and modes that the client would have to refuse.

## Compiled code on disk

wazero opens its cache's files itself, and its interface for another store is private. So a job's process compiles or loads a large module before it is confined, and runs it after.
The other choices were a fork of wazero, or no cache. The compiler is Go and runs none of the module, and a module that escapes later cannot write to the cache.
wazero's checksum leaves out its table of functions, so each folder has a hash of ours.

| `job run --local` of a Python script, four runs on a busy machine | processor time |
|---|---|
| compiling | 3.8 to 4.9 s |
| with the code on disk | 0.42 to 0.67 s |

## Python's speed

Processor seconds for two scripts, in two rounds on a machine with a load of 330. The variants were throwaway edits of the rewriter.

| | a loop of integers | counting 8-mers |
|---|---|---|
| native CPython | 1.0, 0.9 | 0.6, 0.5 |
| the sandbox | 9.3, 7.8 | 3.4, 2.7 |
| with no check of fuel at indirect calls | 8.7, 7.3 | 3.4, 2.6 |
| nor at the start of a function | 7.3, 6.1 | 3.0, 2.7 |
| nor in loops, so that no job could be stopped | 7.3, 5.1 | 3.0, 2.3 |

We guessed that the checks of fuel were the main cost. They are at most a third, and the rest is the engine's code, so we left them.

## A batch on real daemons

`TestPythonBatch`, with eight daemons, four auditors and the client on four cores of a machine with a load of 130 to 430. In its second run, 200 jobs of 3 s took 4 min 1 s, and 8 min 38 s with `--confirm 3`. In its third, 800 jobs with no work took 67 s and 2 min 21 s.
[Ten thousand jobs](../runs/ten-thousand-python-jobs.md) ran later, on real machines.

The first run took 6 min 36 s for 200 jobs, or 7.9 core-seconds for each, and the client seemed to send 63 MB. We suspected a second upload, but 31 MB of that was the batch's own copy of its files on disk.
The time went to the jobs' processes. That script jumped about in the 20 MB file and had been timed on an otherwise idle core, so it probably measured the processor's cache; we did not prove that.
We stopped that run before its confirmed half, made the script read in order, and had the test split the time by role. The same loop still took 2.0 s, 2.7 s and 3 s within a quarter of an hour.
