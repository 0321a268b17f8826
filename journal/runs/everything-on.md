# The close at full size with everything on

## The question

How long after cutoff do 99% of 10,000 clients have the verdict, when 300 auditors also serve daemons that follow verdicts and state losses, hold a catalog of stripes, and get a change in the last second?
Where does that time go, and why did round 0 fail in the second bad epoch of [earlier runs](where-the-time-goes.md)?

One machine cannot say. With 100 auditors on 24 cores, an auditor waited for a core for four-fifths of a bad close, so timers fired that would not on real machines.
The smallest cluster that answers it gives each auditor one core: 75 machines of four. Providers and daemons need 16 more, and clients 12.
