#!/usr/bin/env python3
# All four auditors run, and a1 and a2 still have the release. a0 moves to a new machine with a new key, as docs/operations.md says.
# Three stay in place, which is a quorum, so the change must be adopted (operations.md#changes-of-roster, C11, O18). CONTROL=1 leaves only a1 on the release.
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from roster_lib import *
olds.update(['a1'] if CONTROL else ['a1', 'a2']); found(providers=2, items=4, epoch=5)
if not wait(lambda: final('a0') >= 1, 30): unfit('no verdict')
am('keys', 'auditor', '--name', 'a0', '--peer', '127.0.0.1:%d' % aport('a4'), '--url', aurl('a4'), '--out', 'a4', must=True)
auditor('a4'); listening(aport('a4') + 1); time.sleep(2); am('archive', 'update', 'a4.json', must=True); k, e = seq(), now()
ok = verdict(e + 7); show(rig.A + ['a4']); a = status('a3')['adopted_change']
finish(ok and a >= k, 'after 8 verdicts the adopted change is %d; the move is change %d' % (a, k))
