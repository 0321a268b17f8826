# How an auditor reaches a provider can decide its standing

**Found by** an independent test of the project's own notes, by a model.

**How it showed.** With short epochs a good provider fails if it is slow and its UDP is cut off, if it stalls for 3 s, or for good once it is suspect.

**Still open.** The README's known issues name the cases, which are expected to fail.
