# A reboot of the new machine let a forgotten daemon list itself again

- **Found by** an independent test of the clients, by a model. An [earlier fix](../relays/daemon-misjudged-its-ways.md) had caused it.
- **Showed:** a volunteer moved and left the old daemon running. The new machine was off across one verdict. The old one got its address listed, and admitted the 22 copies that it lacked.
- **Cause:** one failed dial-back, at any verdict, was taken to mean that the volunteer had moved back.
- **Fix:** one who moves back starts the daemon after the other address was granted. So a daemon takes the address back only within three verdicts of its start, and never once it has seen the other answer. Otherwise it logs what to do.
- **Cost:** a volunteer that moves back, while the reception is down or adoption is held up for three verdicts, must restart the daemon.
- **Left:** a forgotten daemon that is restarted, or whose own ways change, still asks for its address. The first looks just like moving back.
- **Option that lost:** reading the unadopted changes at each start would be exact, but takes a request to every auditor for each change.
- **Test:** `TestAForgottenDaemonLeavesTheAddressToAMachineThatReboots`.
