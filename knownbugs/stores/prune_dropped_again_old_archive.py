#!/usr/bin/env python3
# Row 115 during the documented upgrade (providers first): the daemon and prune are new, the archive's program is still 928f8b1. Ten files are dropped, imported again
# and placed with --no-submit, and prune runs before the change is sent. File times are set back 8 days. P6: the only copies must stay. CONTROL=1 uses the new program there too.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
NEW, OLD = rig.AM, os.environ.get('OLD', rig.second_version()); ARCHIVE = NEW if CONTROL else OLD
rig.AM = OLD; found(providers=1, items=20, copies=1, epoch=6); kill('p0'); rig.AM = NEW; provider('p0'); rig.AM = ARCHIVE
am('archive', 'drop', *[W + '/data/f%d' % i for i in range(10)], must=True)
if not verdict(5): broken('no verdict')
before = placed('p0'); am('archive', 'import', 'data', '--no-submit', must=True); am('archive', 'place', '--copies', 1, '--no-submit', *ALLOW, must=True); again = placed('p0') - before
for f in glob.glob('p0.store/v1/*/*/*'): os.utime(f, (time.time() - 8 * 86400,) * 2)
rig.AM = NEW; r = prune('p0'); say('prune: exit', r.returncode, '|', (r.stdout + r.stderr).splitlines()[0]); rig.AM = ARCHIVE; am('archive', 'submit', must=True); gone = again - stored('p0')
finish(not gone, 'confirmed and listed items that are on no disk: %d of %d' % (len(gone), len(again)))
