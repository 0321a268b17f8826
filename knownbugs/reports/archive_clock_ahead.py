#!/usr/bin/env python3
# The archive's clock is a day ahead for one `assign`, with all auditors answering, and is then right again. The command must refuse, or the next verdicts must
# adopt its change; if they do not, `submit` must not exit with 0. CONTROL=1 leaves the clock right. x86-64 only.
from reports_lib import *
found(providers=2, items=10, copies=1, epoch=4)
if not verdict(1): unfit('no verdict')
item = next(i for i, h in holders().items() if h != ['p1'])
if shifted(0 if CONTROL else 86400, 'archive', 'assign', 'p1', item)[0]: finish(not CONTROL, 'the command was refused')
e = now()
if not verdict(e + 5): unfit('no verdict')
adopted = 'p1' in am('show', 'item', item).stdout; submit = loud('archive', 'submit').returncode; state = am('status', aurl('a0'))
say([l for l in state.stdout.splitlines() if 'catalog' in l], 'status exits with', state.returncode)
finish(adopted or submit != 0, 'the change is %s after 6 verdicts; `submit` exits with %d' % ('adopted' if adopted else 'not adopted', submit))
