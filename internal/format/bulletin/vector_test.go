package bulletin_test

import (
	"bytes"
	"flag"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var update = flag.Bool("update", false, "write the vectors")

func TestTheVectorsThatOtherVerifiersReadAreCurrent(t *testing.T) {
	const vectors = "../../../testdata/vectors/"
	g, err := mesh.LoadGenesis(vectors + "site/v1/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	entries := []bulletin.Entry{{Provider: 1, Reason: bulletin.Down}, {Provider: 2, Reason: bulletin.Answering}, {Provider: 70_000, Reason: bulletin.Flaky}}
	for name, listed := range map[string]int{"bulletin-empty": 0, "bulletin": len(entries)} {
		list := bulletin.NewList(entries[:listed])
		serial := bulletin.Serial{Epoch: 1, Millis: 1_800_000_000_000 + uint64(listed)}
		header := bulletin.Header{Serial: serial, Charter: g.Charter.Hash(), List: list.Commitment()}
		b := bulletin.Bulletin{Head: publishtest.CertifyBulletin(g.ID(), header, g.Charter.Roster, g.Charter.Roster.Quorum()), List: list}
		if *update {
			if err := os.WriteFile(vectors+name, b.Encode(), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if stored, err := os.ReadFile(vectors + name); err != nil || !bytes.Equal(stored, b.Encode()) {
			t.Errorf("%s has changed: %v", name, err)
		}
	}
}
