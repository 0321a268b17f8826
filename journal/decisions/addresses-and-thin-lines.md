# Addresses stay in the catalog, and a line is slow until it is measured

> Private names are refused, an address that is found automatically needs a relay, and newcomers begin at the lowest rate of trials.

Eight known issues were two guesses: whether a failed lookup was the resolver's fault, and whether a line that had not failed yet was fast.

## Private names

An auditor tests its resolver with a random name in a zone that the provider cannot influence. A private name has no such zone, so 350 lines guessed at one, and three cases still gave wrong answers.

| option | outcome |
|---|---|
| Daemons sign their own addresses | Rejected in review. A forgotten daemon or a thief takes the address with a higher counter, and a provider can tell auditors one address and clients another. |
| The operator names a host to test | One more flag, and a wrong choice gives the same wrong answers. Not built. |
| **The archive refuses private names** | Chosen. Private IP addresses stay, and need no lookup. The test is now 60 lines. |

A test mesh may still list such names, and so may a mesh that has not been upgraded. They get the same test as public ones, in their top-level domain. In a closed network that fails, and the providers are
unverified, which is late but not wrong. A name with no dot gets no test.

## A relay for every address that can change

While the reception is down, a new address cannot be listed. A relay carries the reads meanwhile, so `join` now waits for one unless `--url` is given. A provider that is already listed with none
still follows its address, since refusing that would fail it for certain. Test meshes are exempt, since they gain nothing.

## Thin lines

- **Trials.** The archive gives a newcomer 3 reads a second in the change that lists it, so there is no epoch without the limit. Asking for it in the join was rejected, since older receptions refuse that field.
  The cost is that a dead daemon stays listed for about two minutes (calculated), until some download of 450 kB has measured its line. Providers that are added from records keep the usual rates, since they cannot ask for more. That stays a known issue.
- **One line, several names.** Providers whose requests come from one network get one `home` field. Joining a relayed provider with a named one would give its network away, so those are kept apart.
- **A proxy that adds no header.** A local peer is taken for a proxy until the first test of the line has ended. A challenge waited 19.7 s behind the first burst, and now under 1 s (virtual time).
  Always taking it for a proxy would delete more, but would hold a first ingest on a private network to 1 Mbit/s while no auditor is up.

## A router that queues three packets

Sixteen readers on 350 kbit/s, in virtual time, with no congestion control. The test allows 20% loss.

| change | packets lost |
|---|---|
| none | 49% |
| alone: after a loss, a window with no allowance for a queue | 40% |
| alone: a sender keeps its place until its bytes have arrived (dropped) | 44% |
| alone: a connection with losses cannot pass the places as lossless | 49% |
| alone: places do not grow for 2 s after losses | 43% |
| the first, third and fourth | 18 to 21% |
| the same with a pause of 10 s, and one spare segment | 16 to 22% |
| and one place at once when a third is lost (dropped) | 17 to 21% |
| **and a sender with losses gives up its place in mid-turn when the places are cut** | **10 to 15%, in 200 runs** |

The wrong guess was that the steady state mattered most. Counting by five seconds showed that the first eight senders, each finishing its turn after the cut, lost half of all that was lost.
Pausing the growth at any number of places cut the use of a 2 Mbit/s line, 200 ms away, from 92% to 82%. So it pauses only below four places, and that case uses 94%. None of this ran on a real shaped line.
