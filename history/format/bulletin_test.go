package format

import (
	"os"
	"slices"
	"testing"
)

func vector(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile("../../testdata/vectors/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func vectorGenesis(t testing.TB) *Genesis {
	t.Helper()
	g, err := ParseGenesis(vector(t, "site/v1/genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestTrueBulletinsOpenAndNoByteIsUnchecked(t *testing.T) {
	g := vectorGenesis(t)
	for name, suspended := range map[string][]int{"bulletin-empty": nil, "bulletin": {1, 70_000}} {
		file := vector(t, name)
		if b, err := g.OpenBulletin(file); err != nil || b.Epoch != 1 || !slices.Equal(b.Suspended, suspended) {
			t.Fatalf("%s: %+v, %v", name, b, err)
		}
		for i := range file {
			altered := slices.Clone(file)
			altered[i] ^= 1
			if _, err := g.OpenBulletin(altered); err == nil {
				t.Errorf("%s passes with byte %d altered", name, i)
			}
		}
	}
}

func FuzzBulletin(f *testing.F) {
	g, file := vectorGenesis(f), vector(f, "bulletin")
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := g.OpenBulletin(data); err == nil && !slices.Equal(data, file) {
			t.Error("a false bulletin passed")
		}
	})
}
