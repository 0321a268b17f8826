#!/usr/bin/env python3
# The archive places new files, and a client runs jobs on one as soon as the verdict lets it. Its holder signs wrong results, with rerun_percent=100.
# It must be barred. CONTROL=1 runs the same jobs, at the same time, on a file that was there from the start.
from review_lib import *
found(providers=2, items=8, copies=1, epoch=20, params=['rerun_percent=100']); need(1); old = holders()
open('say.wasm', 'wb').write(saying(b'RIGHT')); cheat('p0'); time.sleep(1)
files('more', 8); am('archive', 'import', 'more', must=True); am('archive', 'place', '--copies', 1, *ALLOW, must=True)
runnable = {l.split()[0] for l in am('archive', 'files', must=True).stdout.splitlines() if l.strip()}
item = next(i for i, h in holders().items() if h == ['p0'] and i in runnable and (i in old) == CONTROL); due = []
def job():
    r = js('job', 'run', 'say.wasm', item, *ALLOW)
    if r and r.get('witnesses'):
        if r['result']['output'] != 'V1JPTkc=': unfit('the result is not wrong')
        due.append(r['record']['due'])
for _ in range(4):
    e = now(); need(e); time.sleep(1); job(); say('after verdict', e, 'the job', 'runs' if due else 'is refused')
    if due: break
else: unfit('no job ran')
while len(due) < 60 and time.time() < start(due[0] + 1) - 6 * rig.EPOCH / rig.S['slots']: job()   # all are due in one epoch
if len(due) < 15: unfit('too few jobs ran')
e = due[0]; need(e + 3); mine = [next(r for r in rows(k) if r['name'] == 'p0') for k in range(e, e + 4)]
say('due', sorted(set(due)), '(jobs, share, barred until):', [(r['jobs'], r['share'], r['barred_until']) for r in mine])
say('a0 logged:', next((l.strip()[-170:] for l in open('a0.log') if 're-running' in l), 'nothing'))
barred = any(r['barred_until'] for r in mine); finish(barred, '%d wrong results, %d counted; barred: %s' % (len(due), sum(r['jobs'] for r in mine), barred))
