#!/usr/bin/env python3
# One auditor of four is down. Two changes have one number: a0 gets one that must wait (it adds an auditor that does not run), a1 and a2 a plain one.
# C10, A6: one chain must be adopted. CONTROL=1 gives a0 a plain rival.
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from roster_lib import *
found(auditors=4, providers=2, items=4, epoch=6, proxied=('a',)); A = rig.A[:3]
if not wait(lambda: all(final(n) >= 1 for n in rig.A), 30): unfit('no verdict')
kill('a3'); shutil.copytree('archive', 'copy'); k = seq() + 1; new_auditor('a4')
if CONTROL: am('archive', 'params', 'rerun_percent=11', '--archive', 'copy', '--no-submit', must=True)
else: am('archive', 'add', 'a4.json', '--archive', 'copy', '--no-submit', must=True)
am('archive', 'params', 'rerun_percent=12', '--no-submit', must=True)
until(cutoff(now()) + 1); split(['a0'], ['a1', 'a2']); send('copy', k, 'a0'); send('archive', k, 'a1', 'a2'); heal(); first = now()
if not verdict(first + 2): finish(False, 'no verdicts')
loud('archive', 'params', 'rerun_percent=14')
if not verdict(first + 7): finish(False, 'no verdicts')
show(A); a = status('a1')['adopted_change']; finish(a >= k, 'after 8 verdicts the adopted change is %d; the rivals have number %d' % (a, k))
