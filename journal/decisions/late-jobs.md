# A late job goes to a second provider, and the first may still finish

## Problem

A job waited 320 s at a provider that had hung. A first fix asked for the provider's health, and left after 30 s of silence. Two gaps remained:

- 30 s is three times the target, and hanging up sooner would waste the work of an honest provider whose line is full.
- A provider that answers for its health could hold a job for 320 s. One that also sends output at 32 KiB a second could hold it for 2.3 hours (calculated), since arriving output earned more time.

## Options

| option, by argument | why not |
|---|---|
| Hang up after 10 s | An honest provider behind a full line loses its work and its pay. |
| Have daemons report progress | Old daemons send none, and a cheat can send any. |
| One fixed time for all jobs | It must exceed the limit of 120 s, so a batch of 1 s jobs waits over two minutes for each staller. |
| Run the last jobs of a batch twice, as MapReduce does | It does nothing for `job run`, or for the places that stallers hold in the middle of a batch. |
| **Ask another provider too, after three times the usual time** | chosen |

The first request stays open under its old deadline. If it gives a result, the client hands that record in too. So calling a provider late costs the mesh one run, and the provider nothing but an hour at the back of this client's order.
No daemon had to change.

The usual time is that of nine in ten of the last 64 jobs. The longest would let one provider triple it again and again, by answering just in time.

## Measured

Eight real daemons and four auditors on four cores, which a simulation shared. One daemon was behind a front that misbehaved. A batch had 500 small jobs, and each faulty one ran three times with a new state folder.

| | no fault | silent | sends 40 KiB a second, without end |
|---|---|---|---|
| batch | 1.8 and 1.9 s | 9.9 to 10.1 s | 30.9 to 31.4 s |
| batch with `--confirm 3` | 4.9 and 5.0 s | 11.1 to 13.1 s | 32.1 to 34.7 s |
| the slowest of 72 `job run` with one state folder | | 9.1 s | 165.1 s |
| the second slowest | | 0.09 s | 0.07 s |

A lone `job run` knows no usual time, so it waits for the job's limit and 45 s. `--time` shortens that.

## A wrong first version

The first watch only noted that output had arrived, and looked at the note between two requests for health. A provider that fell silent in the middle of its output would have been left after up to 21 s.
Output now resets the timers itself.
