# A neighbour's datagrams failed a faultless provider

- **Found by** an independent test of providers, by a model.
- **Showed:** two daemons stood behind one proxy, and one had its UDP port. The other was failed, undisputed, in every epoch.
- **Cause:** a daemon answered every datagram that reached it. It proved the items that both held, after which its refusals of the rest were believed. It could as well have proved a copy that its neighbour had lost.
- **Fix:** a request ends with the start of the provider's key, and a daemon ignores those for others. The path would not do: a daemon does not know its own, and virtual hosts share one.
- **Cost:** 9 bytes a request. A daemon without `--key` is read over connections. Older daemons ignore the addition, so the one that has a shared port must be upgraded.
- **Test:** `TestANeighboursDatagramsSpeakNeitherForNorAgainstAProvider`.
