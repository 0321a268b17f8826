package auditsim

import "testing"

// This seed once broke the check of recovery. See journal/bugs/auditors/slow-recovery.md.
func TestAMeshJudgesRightlyOneCalmEpochAfterAnOverload(t *testing.T) {
	if _, err := Run(&Archives{Dir: t.TempDir()}, 175, Options{Lines: true, Punctual: true}); err != nil {
		t.Error(err)
	}
}
