# `--no-inspections` also ended the whole reads

**Found** by an independent test of inspections, by a model. A wrong byte at a daemon that does not scrub stayed for five cycles.

**Cause.** The service learned who does not scrub only from the inspector.

**Fix.** Package `reread` asks the daemons itself, 30 times in a cycle.

**Cost.** One more request to each daemon a day.

**Test.** `TestOneWrongByteIsFoundWithinEachCycle`, which was handed the list of such daemons, and now has real daemons say so.
