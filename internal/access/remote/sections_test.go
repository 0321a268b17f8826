package remote

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

func TestOnlyTheWantedSectionsAreFetchedAndEachIsChecked(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for round := range 60 {
		sections, wanted, needed := map[verdict.SectionName]*merkle.Map{}, map[verdict.SectionName]bool{}, 0
		var someWanted []byte
		for _, name := range []verdict.SectionName{"a", "b", "c", "d", "e"} {
			numbers := make([]uint64, 1+r.IntN(2)*r.IntN(3000))
			for i := range numbers {
				numbers[i] = r.Uint64()
			}
			if sections[name], wanted[name] = verdict.NumberSection(numbers), r.IntN(2) == 0; wanted[name] {
				someWanted = sections[name].Bytes()
				needed += len(someWanted)
			}
		}
		table := verdict.NewTable(verdict.Header{}, sections)
		file, sent, hasRanges := table.Encode(), 0, round%2 == 0
		p := poolOf(1, func(req *http.Request) (*http.Response, error) {
			if !hasRanges {
				req.Header.Del("Range")
			}
			w := httptest.NewRecorder()
			http.ServeContent(w, req, "", time.Time{}, bytes.NewReader(file))
			sent += w.Body.Len()
			return w.Result(), nil
		})
		fetch := func() (*verdict.Table, error) {
			return p.Sections(t.Context(), 1, table.Root(), func(name verdict.SectionName) bool { return wanted[name] })
		}
		got, err := fetch()
		if err != nil || sent > len(file) || hasRanges && sent > needed+32<<10 {
			t.Fatalf("round %d: %d bytes were sent for %d of %d: %v", round, sent, needed, len(file), err)
		}
		for name, section := range sections {
			if bytes.Equal(got.Section(name).Bytes(), section.Bytes()) != wanted[name] {
				t.Fatalf("round %d: section %q is wrong", round, name)
			}
		}
		if someWanted != nil {
			file[bytes.Index(file, someWanted)+r.IntN(len(someWanted))] ^= 1
			if _, err := fetch(); err == nil {
				t.Fatalf("round %d: a changed bit went unnoticed", round)
			}
		}
	}
}
