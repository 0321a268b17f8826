package explain

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestItSaysThatJobPayIsHeldOrForfeited(t *testing.T) {
	g := meshtest.New(4).Genesis
	pays := verdict.JobPays{0: {Share: verdict.Whole / 8, Jobs: 28}, 1: {Forfeits: true}}
	sections := map[verdict.SectionName]*merkle.Map{verdict.JobPaySection: pays.Section()}
	new(verdict.Coverage).AddTo(sections)
	table := verdict.NewTable(verdict.Header{Epoch: 1}, sections)
	epoch := Epoch{Schedule: g.Schedule, Header: &table.Header, Charter: g.Charter, Inputs: inputs.New(1, g.Catalog, nil, nil)}
	says := []string{"Jobs held: 28. Those of this epoch earned 12.5%", "is forfeited"}
	for id := range mesh.ProviderID(3) {
		account, err := verdict.FindAccount(&table.Header, table, id)
		if err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		New(epoch, []*proof.Answer{
			{Provider: &verdict.ProviderRow{ID: id}},
			{Question: proof.Question{Kind: proof.Account, Provider: id}, Account: account},
		}).WriteText(&text)
		for i, phrase := range says {
			if strings.Contains(text.String(), phrase) != (i == int(id)) {
				t.Errorf("provider %d, and %q:\n%s", id, phrase, &text)
			}
		}
	}
}
