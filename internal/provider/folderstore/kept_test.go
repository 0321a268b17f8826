package folderstore

import "testing"

func TestWhatIsKeptStaysWithinItsMemory(t *testing.T) {
	k := newKept[int](100, func(size *uint64) uint64 { return *size })
	for key := range 1000 {
		size := uint64(1 + key%30)
		if k.keep(key, &size); k.get(key) != &size || k.memory > 100 {
			t.Fatalf("value %d is not kept, or %d bytes are", key, k.memory)
		}
	}
	for key := range 1000 {
		k.drop(key)
	}
	if k.memory != 0 || !k.wants(100) {
		t.Errorf("nothing takes %d bytes", k.memory)
	}
}
