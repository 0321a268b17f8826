# Records under load, with stripes, depositors and liars

> Twelve meshes under faults, four of them on the frozen commit, lost nothing, gave no wrong byte and had one root in each epoch. Four faults were found and fixed. A small one is open, and `place` can take minutes on overloaded cores.

A model that wrote none of the product listed the promises, recorded what clients sent and got back while nodes failed, and checked the record against about 195 rules.
The checker decodes verdicts, input sets and the catalog by the documents, and runs none of the product's code. It checks hashes, and no signature.

## The meshes

Each had 7 auditors, 12 listed daemons, about 3 volunteers, 3 relays, a reception, the service, a gateway and a mirror, each in its own network namespace, with epochs of 20 s.
One daemon borrowed its bytes, one refused downloads, and one signed wrong job results. Readers, job clients, two depositors and the archive's commands worked throughout, with uneven traffic, and some commands were killed or paused.

| mesh | load | its faults, besides kills, pauses and cuts |
|---|---|---|
| disks | 12 min | old, empty and damaged folders of auditors, long outages, changes of roster |
| liars | 12 min | two auditors that slander, cover, claim false losses, stall or fork, and give clients stale, garbled or no answers; disks that really fill |
| clocks | 6 min | one liar; clocks of single processes wrong by 4 s to an hour |
| folders | 6 min | old and empty folders at auditors, daemons and the archive |

Two meshes at a time shared four cores, with their files in memory. The machine's load average was between 40 and 700. A seed fixes the draws, and not the timing.

## Results

| commit | meshes | epochs | commands | gateway requests | faults | damaged copies | jobs |
|---|---|---|---|---|---|---|---|
| `dcae3c9b` | disks, liars | 94 | 10,074 | 3,456 | 126 | 101 | 2,667 |
| `9aa3f731` | clocks, folders | 57 | 6,111 | 1,630 | 99 | 47 | 1,937 |
| `4cd2fba4` | the same, other seeds | 56 | 7,184 | 1,744 | 97 | 45 | 1,838 |
| `6f29fb42` | the same, other seeds, no inspections | 57 | 7,230 | 1,896 | 92 | 54 | 2,004 |
| **`1297426c`, frozen** | disks, liars | 95 | 10,703 | 3,452 | 124 | 46 | 3,402 |
| **`1297426c`, frozen** | clocks, folders | 64 | 2,574 | 1,036 | 82 | 44 | 714 |

The frozen commit had the first seeds again, and the load had gained only a last question to `rewards`. The checker was not changed after the freeze.
Its second pair began while the first was ending, so four meshes overloaded the cores, and that pair made under half of its usual requests. Besides documented limits, four rules broke:

| rule | cases | what happened |
|---|---|---|
| a convict gets no new copies | 1 | **This is a [known issue](../../docs/reference/known-issues.md).** While all auditors were down, `place` warned that it chose among all providers, and gave a convict three files. The conviction was in its own catalog. The two that the change listed had three or four other holders. |
| a command ends | 3 | `place` was still running after 200 s, in the overloaded pair, and was killed. Two were a depositor's, which were still copying. The cause is not proved. Everything was stored by the end. |
| no copy goes to a leaver | 1 | The copy was made in that outage, before the provider asked to leave, and was listed after it had asked. |
| nothing is released by a late verdict | 1 | The checker's mistake: the release came after the last verdict that it reads. The mirror's next ones show it timely, with three verified holders. |

All other rules held, these among them:

| promise | what was checked | cases before the freeze; on the frozen commit |
|---|---|---|
| 1. one root | every head, log and client gives one root, with a quorum of seats | 8,050; 4,070 |
| 2. acknowledged means included | each batch with a receipt is in the input set | 17,103; 10,059 |
| 3. anyone can check | `verify` gives the root; proved rows are the table's | 5,022; 2,015 |
| 4. bad providers fail | 10% of challenges failed, or down for 30% of an epoch | 255; 98 |
| 5. never partial or backwards | no verdict without a quorum; no client or auditor goes back | 18,854; 8,357 |
| 6. good providers pass | no sound, reachable provider fails, and no right job result | 2,177; 1,422 |
| 7. nothing is lost | no change takes a name or the last way to read a file; all is read back at the end | 26,985; 12,604 |
| 8. bulletins only reorder | nobody without a fault is suspended; no client goes back | 9,093; 4,555 |
| reads | the right bytes by ID, range and path, also through the gateway | 15,232; 6,774 |
| jobs | an accepted record is paid | 8,446; 4,116 |
| confirmed batches | no wrong result stands | 3,748; 1,686 |
| takedowns | nothing withdrawn is served, run or listed again | 2,511; 1,029 |
| deposits | a folder made from the key has every stored name | 556; 222 |
| private folders | members get the right version; strangers and removed members nothing; no plain byte or name leaks | 2,897; 1,304 |
| inspections | each cheat is caught and unpaid; nobody honest is convicted or stopped | 7,849; 4,905 |
| pay | shares and `rewards`, worked out again | 4,857; 2,995 |

Two documented limits showed. A split with at most `f` auditors on its small side failed sound providers there.
Inspections' pauses left some rows of sound providers unverified, and some slots unseen: 12 of 409 rows in calm epochs before the freeze, and none of 195 in the run without inspections.

In the ten meshes with inspections, the daemon that refused downloads was stopped after 24 to 345 s, and the borrower after 104 to 383 s. The service was down or cut off for parts of that time.
Three waking hours are 360 s at this scale. In all twelve, the daemon that cheated on jobs was barred within 45 s.

## Found

| what happened | seen at | afterwards |
|---|---|---|
| A gateway served a withdrawn file from its cache, by path and over S3, if `withdraw` was killed or held up after it had signed its record. | `dcae3c9b` | 503 and no bytes, on the frozen commit |
| After a long outage, a depositor that imported every 3 s [kept the service from giving the archive's word](../bugs/archive/depositor-held-up-the-word.md). No verdict came in 182 s. | `9aa3f731` | a verdict after 7 s, on the frozen commit |
| A command [called the catalog damaged](../bugs/archive/set-aside-called-damage.md) while another set a change aside. | `dcae3c9b` | fixed; it had no script |
| A key in a `.7z` file that the fifth release had imported was [not reported after the upgrade](../bugs/keys/key-in-lz4-and-7z.md). A review of a changed test found that. | `9aa3f731` | fixed, and checked by its author |

**One more is not explained.** In two trial runs on a stalling disk, `withdraw`, `drop` and `import --private` each waited 130 to 150 s for the folder's locks, while other commands got them again and again. The locks are polled, and have no queue.

## Readers' complaints

One of five daemons refused downloads, and screenings came every 960 s. A reader then used `get` or the gateway, until an auditor listed the complaint. That took 1 to 10 reads.
In five runs of five the daemon was on trial 270 s later, and in two without a reader it was clear. Two of the five, and one of the two, were on the frozen commit.
In two runs the first test came just as the service asked that auditor. In the others it is unknown, since the report keeps only four failures.

## The checker

It caught all 43 faults that were planted in a copy of a record. It was corrected in 14 places after it had judged the earlier records, each time to follow the manual, and another model read most of the corrections. For example:

- Auditors that wait for the archive's word confirm no verdict. A new rule demands the word within 30 s without a fault.
- A shard that is only unavailable counts for 72 epochs, so its stripe is not rebuilt yet.
- `import` leaves out a dropped file, and says so.

**Not driven:** power cuts, hung disks, a restored quorum, a jump of all clocks, stolen keys, pardons, embargoes, stock servers, buckets, older builds, Python jobs, Windows and full scale.
No checked verdict marked a copy as lost, since daemons own up and such copies are unavailable. So the rules on losses by votes had no case.
