# Long jobs outlasted two waits that were sized for short ones

Both appeared when `job_ms` grew from 10 s. We saw them on real daemons with `--jobs 1`, pausing the job's process to set its length.

**The client's timer left out the queue.** A provider lets a job wait for a whole turn. Two clients sent one job of about 100 s each.
The second gave up after 180 s, in mid-run, so the provider's work was unpaid. The timer now allows for the longest wait until output begins.
The cost is that a silent holder takes 320 s to leave at the defaults. A signal that the job has begun would avoid that, but older daemons send none.

**A batch's tries ended before its own running job.** Four tries of a busy holder take 170 s. Behind a job of 185 s, with `job_ms` at 5 minutes, the other 4 of 5 gave no result.
A job whose last try finds its holders busy now waits for the tries under way, and begins again if one gives a result. More tries would only move the limit.
