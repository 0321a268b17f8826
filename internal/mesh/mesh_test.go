package mesh_test

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestQuorumsShareAnHonestAuditorAndSurviveFaults(t *testing.T) {
	for n := 1; n <= mesh.MaxAuditors; n++ {
		if q, f := mesh.Quorum(n), mesh.Faulty(n); 2*q-n <= f || q > n-f {
			t.Fatalf("n=%d: quorum %d, faulty %d", n, q, f)
		}
	}
}

func TestGenesisThatVoidsAPromiseIsRefused(t *testing.T) {
	for cause, edit := range map[string]func(*mesh.Genesis){
		"5 slots":       func(g *mesh.Genesis) { g.Schedule.Slots = 5 },
		"3 auditors":    func(g *mesh.Genesis) { g.Charter.Roster = g.Charter.Roster[:3] },
		"two votes":     func(g *mesh.Genesis) { g.Charter.Roster[1].Keys = g.Charter.Roster[0].Keys },
		"distant":       func(g *mesh.Genesis) { g.Charter.Params.AnswerMillis = 200 },
		"acknowledged":  func(g *mesh.Genesis) { g.Schedule.GraceMillis = 1000 },
		"rerun_percent": func(g *mesh.Genesis) { g.Charter.Params.RerunPercent = 0 },
		"version is 9":  func(g *mesh.Genesis) { g.Version = 9 },
	} {
		g := meshtest.New(4).Genesis
		g.Test = false
		if read, err := mesh.ParseGenesis(g.Encode()); err != nil || read.ID() != g.ID() {
			t.Fatalf("the unedited genesis: %v", err)
		}
		edit(g)
		if _, err := mesh.ParseGenesis(g.Encode()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestTextAfterAGenesisIsRefused(t *testing.T) {
	file := meshtest.New(4).Genesis.Encode()
	if _, err := mesh.ParseGenesis(append(file, file...)); err == nil || !strings.Contains(err.Error(), "follows the end") {
		t.Fatalf("two geneses in one file gave %v", err)
	}
}

func TestScheduleFindsEachSlot(t *testing.T) {
	s := mesh.NewSchedule(time.Unix(1000, 0), 7003*time.Millisecond)
	s.First = 40
	for slot := range mesh.Slot(s.Slots) {
		if e, got, ok := s.At(s.SlotStart(42, slot)); !ok || e != 42 || got != slot {
			t.Errorf("slot %d of epoch 42 found as slot %d of %d", slot, got, e)
		}
	}
	if _, _, ok := s.At(time.Unix(999, 0)); ok {
		t.Error("found an epoch before the start")
	}
}

func FuzzCharter(f *testing.F) {
	f.Add(meshtest.New(4).Genesis.Charter.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := mesh.DecodeCharter(data); err == nil && !bytes.Equal(c.Encode(), data) {
			t.Fatal("a charter has two encodings")
		}
	})
}

func FuzzGenesis(f *testing.F) {
	f.Add(meshtest.New(4).Genesis.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		g, err := mesh.ParseGenesis(data)
		if err != nil {
			return
		}
		if again, err := mesh.ParseGenesis(g.Encode()); err != nil || again.ID() != g.ID() {
			t.Fatalf("saving changed the genesis: %v", err)
		}
	})
}

func TestSumIsOfTheJoinedPartsAtEveryLength(t *testing.T) {
	data := bytes.Repeat([]byte("0123456"), 100)
	for size := range len(data) {
		want := sha256.Sum256(append([]byte("auditmesh/domain\x00"), data[:size]...))
		if mesh.Sum("domain", data[:size/3], nil, data[size/3:size/2], data[size/2:size]) != want {
			t.Fatalf("the sum of %d bytes is wrong", size)
		}
	}
}
