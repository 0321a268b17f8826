package format

import (
	"encoding/hex"
	"testing"
)

func TestAnInspectedRowIsReadAsPublishedAndAsAudited(t *testing.T) {
	value, _ := hex.DecodeString("01070170000000000000000000000000000000000000000000000000000000000000000000001006000000050000000000000000000000000000000002ac02ee050919fa010100018020")
	table := &Table{Providers: make([]Provider, 7), Bytes: map[int]int{}, Inspected: map[int]Shown{}}
	if err := table.add("providers", row{value: value}); err != nil {
		t.Fatal(err)
	}
	shown := Provider{ID: 7, Name: "p", Standing: "failed-inspection", Share: 5, Inspection: Inspection{Penalty{"serving", 300, 9, 25}, 750, 250}}
	audited := Provider{ID: 7, Name: "p", Standing: "passing", Unverified: true, Share: 1005}
	if table.Published(7) != shown || table.Providers[7] != audited || table.Bytes[7] != 4096 {
		t.Errorf("it is published as %+v, and audited as %+v", table.Published(7), table.Providers[7])
	}
}
