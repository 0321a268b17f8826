package nametree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Each seed has a history of edits, and loses what one of them wrote.
func TestAScanOfADamagedTreeGivesTrueRecordsAndLosesOnlyChangedKeys(t *testing.T) {
	defer func(size int) { NodeSize = size }(NodeSize)
	NodeSize = 64
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var log []byte
		var lostFrom, lostTo uint64
		read := func(into []byte, offset uint64) error {
			if lostFrom <= offset && offset < lostTo {
				return ErrDamaged
			}
			copy(into, log[offset:])
			return nil
		}
		add := func(data []byte) (uint64, error) {
			log = append(log, data...)
			return uint64(len(log) - len(data)), nil
		}
		key := func(n int) string { return fmt.Sprintf("%03d", n) }
		tree, want, ends, changedSince := Tree{Read: read, Cache: new(Cache)}, map[string]string{}, []uint64{0}, []Stretch{}
		lostEdit := random.IntN(5)
		for edit := range 5 {
			first, count, before := random.IntN(100), 1+random.IntN(40), tree
			root, err := tree.Edit(add, func(put func(string, []byte) error) error {
				for n := first; n < first+count; n++ {
					if want[key(n)] = fmt.Sprint(edit); random.IntN(4) == 0 {
						delete(want, key(n))
					}
					if err := put(key(n), []byte(want[key(n)])); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			changed := Stretch{key(first), key(first + count)}
			tree, ends = tree.At(root), append(ends, uint64(len(log)))
			tree.Before = func() (Tree, []Stretch, bool) { return before, []Stretch{changed}, true }
			if edit >= lostEdit {
				changedSince = append(changedSince, changed)
			}
		}
		lostFrom, lostTo = ends[lostEdit], ends[lostEdit+1]
		*tree.Cache = Cache{}
		var lost []Stretch
		tree.Damaged = func(node *NodeError) { lost = append(lost, node.Lost) }
		last := ""
		err := tree.Scan("", func(key string, value []byte) error {
			if want[key] != string(value) || key <= last {
				return fmt.Errorf("%s has %s after %s, want %q", key, value, last, want[key])
			}
			last = key
			delete(want, key)
			return nil
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, key := range slices.Sorted(maps.Keys(want)) {
			has := func(s Stretch) bool { return !s.within(Stretch{key, key + "\x00"}).isEmpty() }
			if !slices.ContainsFunc(lost, has) || !slices.ContainsFunc(changedSince, has) {
				t.Fatalf("seed %d: %s is missing; the scan has lost %q, and the edits have changed %q", seed, key, lost, changedSince)
			}
		}
	}
}
