package relayed

import (
	"net/http"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestNobodySignsAnAnswerForAProviderWithNoKey(t *testing.T) {
	a := Answer{Method: http.MethodPut, Status: http.StatusNoContent, Header: http.Header{}}
	a.Header.Set(AnswerHeader, strings.Repeat("00", len(keys.Signature{})))
	if a.SignedBy(keys.SignKey{}) {
		t.Error("a signature of zeros was accepted")
	}
}
