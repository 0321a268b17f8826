# A bad day with a crowd of clients, ingest and a power cut

## The question

With more than a core for each of 300 auditors, is the verdict at clients 3 s after cutoff on a bad day, while clients make 10,000 look-ups a second and the archive lists stripes?
Do the promises hold when a third of the auditors' machines lose power at a cutoff? And how long do bad providers stay listed with this round's code?

One machine cannot say: the [last runs](where-the-time-goes.md) kept 150 machines a third busy, and only a machine's own power cut drops unsynced writes.
The smallest cluster is theirs, with twice the machines for clients: 100 for auditors, 40 for providers and 20 for clients, each with four cores.
