# What trials cannot do

Each part gives two worlds in which an auditor gets the same inputs, and which need different answers.

**Two names for one line.** In one world `a.example` and `b.example` are two homes. In the other they lead to one home, by two addresses or through relays, which hide the daemon's address.
Until the line is overloaded, every read gives the same result in both. Names that lead to one address [share a cap](../decisions/a-cap-for-each-address.md). One cap for these would have to be one cap for all providers. So only the owner can know, and can have each state a share with `--trial-rate`.
Test: `TestKnownBugTwoAddressesOfOneLineEachGetAWholeCap`.

**Hundreds of providers behind one name.** In one world they are a storage service that has died. In the other they share a line of 2 Mbit/s, which was down for a moment.
The alarms are the same. Suspending 200 of them takes 150 auditors' own reads of each, which is 90 MB if they answer. Within 20 s, that breaks the home's cap thirtyfold in the second world.
This rules out sending those reads together. It does not rule out speeding up step by step while all stay silent, which would still exceed the cap whenever the line came back. We [chose the cap](../bugs/tests/eased-tests-of-trials.md).
Test: `TestKnownBugProvidersBehindOneHostNameAreFoundDownSlowly`.

**Spent rations.** A peer has raised many alarms that proved false, and raises one more. In one world it lies. In the other, providers failed only its reads, and this alarm is true.
An auditor that always reads at once can be made to read without bound. One that bounds that cost must defer some true alarm. Alarms from more than `f` auditors tell the worlds apart, and take about three minutes to gather.
We tried ten times the ration. The test's dead provider was then found within a minute, but false alarms cost 153 reads a second, and `TestSavedRationsBuyNoBurstOfFalseTrials` failed. A larger flood would spend that ration too. It was undone.
Test: `TestKnownBugASpentRationDefersATrueAlarm`.

**Liars decide near the threshold.** With `h` honest accusers, `f` liars can show any count from `h` to `h+f`, and each looks like that many honest accusers.
For any threshold there are therefore `f` values of `h` at which they decide.

**A client hears only liars.** A client that asks `k` of the auditors, with `k` at most `f`, may ask only liars. They can all show a bulletin that is fresh but not the newest, exactly as honest ones would if nothing had changed.
Only asking more than `f` each time rules that out. We tried asking 100 in place of six. The short tests of bulletins in `client` and `remote` passed, on their small rosters.
By calculation, 2,000 busy clients would then send each of 300 auditors 670 requests a second in place of 40, on the core that makes its challenges. We could not measure that at full scale, and undid it.

**Four reads in a slot.** An auditor chooses when a read leaves, and not when it arrives. In one world its three unanswered reads were dropped by the provider, and in the other they are held up into the next slot.
If it then skips the planned challenge, a silent provider escapes challenges. If not, four arrive. Over any two slots at most six leave.

**Overloaded hosts.** A host whose listen queue overflows drops handshakes before any daemon sees them. Auditors and clients meet the same silence as at a provider that drops reads on purpose, which promise 4 says must fail.
The [runs that suspended 351 providers](../runs/bulletins-on-real-machines.md) had thousands of them on each machine, declared as separate homes. They now share the cap of their address.
