#!/usr/bin/env python3
# Row 113 with no note (a container, as in known1_no_note). The store's disk is not mounted, and the daemon rightly answers 503, as the verdict audits it. Then the nightly
# `provider hash` runs, with its inventory in the store's folder. P4, L5, P1: nothing may be called missing, and no upload confirmed. CONTROL=1 leaves out that run. Needs root.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
mount('disk', 'p0.store'); found(providers=2, items=20, copies=2, epoch=6); old = placed('p0')
files('films', 3); nightly = ('provider', 'hash', 'films', '--dir', 'p0.store', '--name', 'p0', '--inventory', 'p0.store/p0.csv'); am(*nightly, must=True)
if not verdict(1): broken('no verdict')
kill('p0'); unmount('p0.store'); [shutil.rmtree(d) for d in glob.glob('xdg/**/store-*', recursive=True)]; provider('p0'); time.sleep(3)
if statuses('p0', old) != {503: len(old)}: broken('the unmounted store was not noticed')
if not CONTROL: loud(*nightly)
answers = statuses('p0', old); sized('new', 10, 5000); am('archive', 'import', 'new', must=True); am('archive', 'place', '--copies', 2, *ALLOW); new = placed('p0') - old
verdict(now() + 1); admitted = sum(json.loads(l)['copies'] for l in log('p0', 'copies are lost'))
kill('p0'); mount('disk', 'p0.store'); provider('p0'); hidden = sum(read('p0', i)[0] != 200 for i in new)
finish(not (answers.get(404) or admitted or hidden), 'called missing: %d of %d; admitted lost: %d; confirmed uploads gone: %d' % (answers.get(404, 0), len(old), admitted, hidden))
