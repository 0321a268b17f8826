package batch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func TestUnpackMatchesThePositionsPacked(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		var positions []int
		want, usual := []int32{}, 1+r.IntN(1<<r.IntN(22))
		for p := r.IntN(usual); p < MaxRuns && r.IntN(200) > 0; p += 1 + r.IntN(usual) {
			positions, want = append(positions, p), append(want, int32(p))
			if r.IntN(50) == 0 { // a gap of many words
				p += r.IntN(300 * usual)
			}
		}
		if got, valid := NewSet(positions).unpack([]int32{-7}, MaxRuns); !valid || !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

// Builds that disagreed on this would disagree on which batches are valid.
func FuzzUnpackRefusesWhatReadSetRefuses(f *testing.F) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 300 {
		var positions []int
		for p, gap := 0, 1+r.IntN(1<<r.IntN(12)); r.IntN(30) > 0; p += 1 + r.IntN(gap) {
			positions = append(positions, p)
		}
		s, limit := NewSet(positions), slices.Max(append(positions, 0))+r.IntN(2)
		data := slices.Clone(s.data)
		switch r.IntN(5) {
		case 0:
			data = append(data, byte(r.IntN(2)))
		case 1:
			data = data[:max(len(data)-1, 0)]
		case 2:
			if len(data) > 0 {
				data[r.IntN(len(data))] ^= 1 << r.IntN(8)
			}
		}
		f.Add(uint16(s.count), uint8(s.shift), data, uint32(limit))
	}
	f.Fuzz(func(t *testing.T, count uint16, shift uint8, data []byte, limit uint32) {
		s := Set{count: int(count), shift: uint(shift) % (maxShift + 1), data: data}
		most := max(int(limit%(MaxRuns+1)), s.count)
		var w wire.Writer
		s.Write(&w)
		r := wire.NewReader("set", w.Buf)
		want := slices.Collect(ReadSet(r, most).All())
		got, valid := s.unpack(nil, most)
		if valid != (r.Close() == nil) || valid && !slices.EqualFunc(got, want, func(a int32, b int) bool { return int(a) == b }) {
			t.Fatalf("unpacked %v, %v; read %v, %v", got, valid, want, r.Err())
		}
	})
}
