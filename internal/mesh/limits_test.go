package mesh_test

import (
	"encoding/json"
	"errors"
	"os"
	"regexp"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The TypeScript verifier runs the same cases.
func TestTheLimitsOfAGenesisAreTheSharedOnes(t *testing.T) {
	sound, noGenesis := os.ReadFile("../../testdata/vectors/site/v1/genesis.json")
	data, noCases := os.ReadFile("../../testdata/geneses.json")
	var cases []struct {
		Name  string
		Valid bool
		Edits [][2]string // a pattern, and what replaces each match
	}
	if err := errors.Join(noGenesis, noCases, json.Unmarshal(data, &cases)); err != nil || len(cases) == 0 {
		t.Fatal(err)
	}
	for _, c := range cases {
		text := sound
		for _, edit := range c.Edits {
			text = regexp.MustCompile(edit[0]).ReplaceAllLiteral(text, []byte(edit[1]))
		}
		if _, err := mesh.ParseGenesis(text); (err == nil) != c.Valid {
			t.Errorf("%s: %v", c.Name, err)
		}
	}
}
