# Do knocks hold a struggling machine down?

## The question

In the [last run](crowd-and-power-cut.md#time-listed) of `full-listed.yaml`, 331 providers that had logged no failure were suspended. Those that we traced were on one machine, which simulated a thousand.
Did [knocks](../decisions/knocks-and-refusals.md) overload it, or was it only a slow machine?

One machine cannot say, since the load in question comes from 300 auditors, and would take the same cores as the providers.
The smallest cluster is that of the run before knocks: 75 machines for auditors, 40 for providers and 8 for clients, each with four cores.

The first run is the scenario as it stands. Machines differ too much to compare two runs. So in a second, short run, auditors knock only at every other providers' machine, and we slow pairs of those machines on purpose.
