package exam

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestOneProviderCannotUseUpTheRoomForAdmissions(t *testing.T) {
	for _, auditors := range []int{4, 31, 300} {
		for _, copies := range []int{1, 2000} {
			var tips Tips
			for k := range 2000 {
				a := batch.Admission{Provider: 2, Epoch: 1, Items: []mesh.ItemID{{byte(k % copies), byte(k % copies >> 8)}}}
				a.Signature[0], a.Signature[1] = byte(k), byte(k>>8)
				_ = tips.Admit(a, auditors)
			}
			honest := batch.Admission{Epoch: 1}
			honest.Signature[2] = 1
			for i := range 100 {
				honest.Items = append(honest.Items, mesh.ItemID{byte(i)})
			}
			err := tips.Admit(honest, auditors)
			if taken := len(tips.admissions); err != nil || taken > copies+1 || tips.admissions[taken-1].Provider != 0 {
				t.Errorf("%d auditors, after a flood about %d copies: %d admissions wait, %v", auditors, copies, taken, err)
			}
		}
	}
}

func TestAWithdrawalHidesNoLaterAdmission(t *testing.T) {
	var tips Tips
	for _, catalog := range []uint64{batch.Withdrawal, 1, 2} {
		if err := tips.Admit(batch.Admission{Epoch: 1, Catalog: catalog, Items: []mesh.ItemID{{1}}}, 7); err != nil {
			t.Fatal(err)
		}
	}
	if len(tips.admissions) != 2 {
		t.Errorf("it keeps %+v, want the withdrawal and one admission", tips.admissions)
	}
}
