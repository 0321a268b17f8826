package carry

import "testing"

// A batch that carried it would be invalid, so a client could void an auditor's reports.
func TestATaggedJobIsRefusedUnderAnOlderCharter(t *testing.T) {
	for rules, accepted := range map[uint64]bool{6: false, 7: true} {
		c, rec := charter(4), record(1, 0, 1)
		c.Params.Rules, rec.Tagged = rules, true
		if err := New(schedule).Accept(rec, 0, c, schedule.SlotStart(1, 0)); (err == nil) != accepted {
			t.Errorf("rules %d: %v", rules, err)
		}
	}
}
