# Acting on a large loss

## The problem

Each loss takes 120 confirmations, and the cap on a provider's load allows about ten an epoch. A provider of 1,800 copies that hid the loss of 90 kept passing.
With 300 simulated auditors and 99 liars, 19 of the 90 were marked two verdicts after the first, and the last seven verdicts after it.

## Options

Only the last was built. The others were ruled out by calculation.

- **A claim that lists many copies,** of which voters test a sample. Somebody must find them first. In three epochs, no honest auditor reads 1.6% of 1,800 copies, and runs that end at a failure read fewer still.
  A liar could also pad a true list with intact copies, and the table would need a row for each.
- **Go by failed challenges.** A loss of 5% gives about 80 honest accusers, which is fewer than 99 slanderers of a perfect provider.
- **A new report, "I have proved several losses here",** from over `f` auditors. It costs the reads that confirming several losses does, and marks none of them.
- **Go by the losses that votes confirm.** If they come at about the pace that the cap allows, and claims are left over, there are more. This needs no new message and no read, and liars cannot confirm a loss.

It makes the provider's intact copies suspect too. They stay readable and paid, so that costs the provider some traffic, and may cost the archive extra copies.

The first version looked only at claims that were still open. With 300 auditors, the claims of the first epoch fill the second and then expire together, so its verdict often has none open.
Counting expired claims brought the suspicion forward by a verdict at 15 of 25 providers, and gave it to two more.

## Results

`go test ./internal/lab/attacks -run '^$' -bench HiddenLosses/disk -benchtime 1x -v` plays the product's auditing and scoring in virtual time. Twenty-five providers of 900 to 9,000 copies lose 2% to 50% of them.
Two verdicts after a provider's first mark, none of the 13,248 lost copies was neither marked nor suspect, with 300 auditors or with 16. No intact copy was marked.
With 300 the suspicion mostly comes one verdict after the first mark, since that verdict has fewer than eight.

`scenarios/lost-disks.yaml` has 16 auditor processes, of which five cover, and simulated providers on real sockets. In one run, seven providers lost 293 copies. All 293 were marked by the fourth verdict, and no intact one.
Every copy of the five lost disks was marked or suspect one verdict after the first mark. The two providers with 5 and 9 losses were never suspect as a whole.

The two known issues under the tightest cap remain. They are about how soon single copies are marked and restored, and this does not speed up votes.
