package rig

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAnActComesAndGoes(t *testing.T) {
	s := &Scenario{Epoch: 4 * time.Second, Grace: time.Second, Acts: []Act{
		{On: time.Second, Off: 2 * time.Second, From: Moment{Epoch: 2}, Until: Moment{Cutoff: true, Epoch: 3}},
	}}
	s.unroll()
	var edges []float64
	for _, a := range s.Acts {
		edges = append(edges, a.From.Offset.Seconds(), a.Until.Offset.Seconds())
	}
	if want := []float64{0, 1, 3, 4, 6, 7}; !slices.Equal(edges, want) {
		t.Errorf("its spells begin and end at %v, not %v", edges, want)
	}
}

func TestScenariosLoad(t *testing.T) {
	files, _ := filepath.Glob("../scenarios/*.yaml")
	for _, file := range files {
		forLab := slices.Contains([]string{"peer-flood.yaml", "most-clocks.yaml"}, filepath.Base(file))
		if _, err := LoadScenario(file); err != nil && !forLab {
			t.Error(err)
		}
	}
}
