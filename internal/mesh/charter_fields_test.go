package mesh_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var (
	laterCharter  = wire.NewSchema("charter")
	laterOptional = wire.Optional(laterCharter, 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero)
	laterRequired = wire.Required(laterCharter, 1001, "later", wire.WriteUint[uint64], wire.ReadNonzero)
)

func genesisUnder(rules uint64) *mesh.Genesis {
	g := meshtest.New(4).Genesis
	g.Charter.Params.Rules, g.Charter.Params.CopyEpochs = rules, 0
	return g
}

func TestATaggedCharterKeepsWhatItDoesNotKnow(t *testing.T) {
	g := genesisUnder(mesh.FirstTaggedRules)
	laterOptional.Set(&g.Charter.Fields, 3)
	if c, err := mesh.DecodeCharter(g.Charter.Encode()); err != nil || !reflect.DeepEqual(c, g.Charter) {
		t.Errorf("the charter reads as %+v, %v", c, err)
	}
	if parsed, err := mesh.ParseGenesis(g.Encode()); err != nil || parsed.ID() != g.ID() {
		t.Errorf("the genesis has another fingerprint, or %v", err)
	}
}

func TestACharterWithAnUnknownRequiredFieldAsksForAnUpgrade(t *testing.T) {
	g := genesisUnder(mesh.FirstTaggedRules)
	laterRequired.Set(&g.Charter.Fields, 3)
	if _, err := mesh.DecodeCharter(g.Charter.Encode()); !errors.Is(err, wire.ErrTooNew) {
		t.Errorf("the charter: %v", err)
	}
	if _, err := mesh.ParseGenesis(g.Encode()); !errors.Is(err, wire.ErrTooNew) {
		t.Errorf("the genesis: %v", err)
	}
}

// Earlier releases read only version 1, so none of them follows rules 7.
func TestTheRulesFixTheChartersFormat(t *testing.T) {
	for rules, version := range map[uint64]byte{6: 1, 7: 2} {
		g := genesisUnder(rules)
		data := g.Charter.Encode()
		if parsed, err := mesh.ParseGenesis(g.Encode()); data[0] != version || err != nil || parsed.Version != int(version) {
			t.Errorf("rules %d: version %d, %v", rules, data[0], err)
		}
		rulesAt := map[uint64][]byte{6: {15, 6, 0x88, 0x27}, 7: {3, 1, 7, 5, 2}}[rules]
		swapped := bytes.Replace(rulesAt, []byte{byte(rules)}, []byte{byte(13 - rules)}, 1)
		if _, err := mesh.DecodeCharter(bytes.Replace(data, rulesAt, swapped, 1)); err == nil {
			t.Errorf("version %d was read with rules %d", version, 13-rules)
		}
	}
	g := genesisUnder(6)
	laterOptional.Set(&g.Charter.Fields, 3)
	if g.Check() == nil {
		t.Error("rules 6 may have fields, which their encoding would lose")
	}
}

func FuzzTaggedCharter(f *testing.F) {
	g := genesisUnder(mesh.FirstTaggedRules)
	laterOptional.Set(&g.Charter.Fields, 3)
	f.Add(g.Charter.Encode())
	f.Add((&mesh.Charter{Params: g.Charter.Params, Fields: g.Charter.Fields}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := mesh.DecodeCharter(data); err == nil && !bytes.Equal(c.Encode(), data) {
			t.Errorf("%x encodes as %x", data, c.Encode())
		}
	})
}
