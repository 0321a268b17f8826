# A neighbour's datagrams failed a faultless provider

- **Found by** an independent test of providers, by a model.
- **Showed:** two daemons stood behind one proxy, and one had its UDP port. The other was failed, undisputed, in every epoch.
- **Cause:** a daemon answered every datagram that reached it. It proved the items that both held, after which its refusals of the rest were believed. It could as well have proved a copy that its neighbour had lost.
- **First fix:** a request ended with the start of the provider's key, and a daemon ignored those for others. The path would not do: a daemon does not know its own, and virtual hosts share one.
- **Fix:** auditors [send no datagrams](../auditing/reaching-providers.md), so that addition was taken out again. The cost and the tests are given there.
