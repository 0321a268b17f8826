import os, sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../core')
import subprocess
from core_lib import *
import rig
CONTROL = os.environ.get('CONTROL') == '1'; OLD = rig.second_version()
olds, extra, plain = set(), {}, rig.auditor
def auditor(n, *more):
    rig.AM = OLD if n in olds else AM; plain(n, *more, *extra.get(n, ())); rig.AM = AM
rig.auditor = auditor
def send(folder, seq, *names):
    for n in names:
        try: urllib.request.urlopen(aurl(n) + '/v1/changes', open(glob.glob('%s/**/changes/%d' % (folder, seq), recursive=True)[0], 'rb').read(), timeout=3)
        except OSError as e: say('send', seq, n, e)
def seq(): return js('archive', 'show')['catalog']['seq']
def show(names):
    for n in names:
        s = status(n); say(' ', n, up(n), 'final', s.get('final_epoch'), 'adopted', s.get('adopted_change'), 'of', s.get('imported_change'), s.get('phase'), '|', s.get('why'), '| lost', s.get('lost_state'), s.get('problems'), [(u['name'], u['why'][-50:]) for u in s.get('unreachable', [])])
def complaints(names):
    c = {}
    for n in names:
        for l in lines(n):
            if l.get('level') in ('WARN', 'ERROR', 'TEXT'): k = (n, l['msg'][:70], str(l.get('error'))[:90]); c[k] = c.get(k, 0) + 1
    for k in list(c)[:25]: say('log', c[k], k)
def audit(names, last):
    bad = []
    for e in range(1, last + 1):
        r = rows(e, 'auditors') or []
        if e == 1: say(r[:1])
        if not r: bad.append(('no export', e))
        for a in r:
            if a['forked_at']: bad.append(('forked', e, a['name']))
            for n in names:
                if n == a['name'] and up(n):
                    got = sum(get(n, 'v1/receipts/%d/%d' % (e, s)) is not None for s in range(10))
                    if got > a['slots']: bad.append(('receipts', e, n, got, a['slots']))
        if am('verify', '--epoch', e, *ALLOW).returncode: bad.append(('verify', e))
    return bad
