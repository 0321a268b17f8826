package reach

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestASharedReadNamesItsAdmissionAndSpoilsNoTryThatNamesNone(t *testing.T) {
	shared := newSharedReads(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write([]byte(r.Header.Get(batch.SubjectHeader)))
	}))
	for _, subject := range []string{mesh.Hash{1}.String(), ""} {
		try := httptest.NewRequest(http.MethodGet, string(content.AppendRead(nil, mesh.ItemID{1}, content.Range{Length: 1})), nil)
		try.Header.Set(relayed.ReadHeader, "one read")
		try.Header.Set(batch.SubjectHeader, subject)
		answer := httptest.NewRecorder()
		if shared.ServeHTTP(answer, try); answer.Body.String() != subject {
			t.Errorf("a try that names %q is answered as one that names %q", subject, answer.Body)
		}
	}
}
