#!/usr/bin/env python3
# An auditor's `--source` address is no longer one of its machine's, so it asks no provider. `status` exits 3.
# Right (O21; AuditorNotReady: "running but takes no part"): some rule of deploy/alerts.yaml fires on its real metrics, held for 20 minutes. CONTROL=1: it audits, and none may fire.
from tools_lib import *
found(providers=3, items=20, copies=2, epoch=6); settled(); term('a3')
spawn('a3', 'auditor', '--genesis', 'genesis.json', '--key', 'a3.key', '--data-dir', 'a3.data', *ALLOW, '--source', '127.0.0.13' if CONTROL else '192.0.2.1',
      '--peer-listen', '127.0.0.1:%d' % aport('a3'), '--listen', '127.0.0.1:%d' % (aport('a3') + 1), '--metrics', '127.0.0.1:7402')
settled(4); time.sleep(1); m = metrics(7402); s = loud('status', aurl('a3')); asked = m['auditmesh_challenges_total{outcome="pass"}']
series = [{'series': k + '{job="auditmesh",instance="a"}', 'values': '%f+0x30' % v} for k, v in {**m, 'up': 1}.items() if '{' not in k]
json.dump({'rule_files': [CHECKOUT + '/deploy/alerts.yaml'], 'tests': [{'interval': '1m', 'input_series': series, 'promql_expr_test': [{'expr': 'ALERTS', 'eval_time': '20m', 'exp_samples': []}]}]}, open('t.yaml', 'w'))
r = subprocess.run([shutil.which('promtool'), 'test', 'rules', 't.yaml'], capture_output=True, text=True); print(r.stdout, r.stderr); fired = 'alertname' in r.stdout + r.stderr
if r.returncode and not fired: setup_failed('promtool')
finish(fired == (asked == 0), '%d challenges passed; status exit %d; an alert fires: %s' % (asked, s.returncode, fired))
