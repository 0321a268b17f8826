package sandbox

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tetratelabs/wazero"
)

// randomData returns a data section whose segments mostly rise. Some overlap, are passive, or lie outside one page.
func randomData(r *rand.Rand) (count uint64, entries []byte) {
	count, address := r.Uint64N(12), r.IntN(pageSize)
	for range count {
		switch address += r.IntN(2 * maxGap >> r.IntN(12)); r.IntN(40) {
		case 0:
			entries = append(entries, 1)
		case 1:
			entries = append(entries, 0, opI32Const, 0x7f, opEnd)
		case 2, 3:
			address = max(0, address-r.IntN(maxGap))
			fallthrough
		default:
			entries = append(appendConst(append(entries, 0), uint32(address)), opEnd)
		}
		data := bytes.Repeat([]byte{byte(1 + r.IntN(255))}, r.IntN(20))
		entries, address = appendSized(entries, data), address+len(data)
	}
	return count, entries
}

func TestJoiningSegmentsChangesNoByteOfAModulesMemory(t *testing.T) {
	engine := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
	defer engine.Close(t.Context())
	memoryOf := func(module []byte) []byte {
		instance, err := engine.Instantiate(t.Context(), module)
		if err != nil {
			return nil
		}
		defer instance.Close(t.Context())
		memory, _ := instance.Memory().Read(0, pageSize)
		return bytes.Clone(memory)
	}
	shortened := 0
	for seed := range uint64(2000) {
		count, entries := randomData(rand.New(rand.NewPCG(seed, 0)))
		module := appendSized([]byte(wasmHeader+"\x05\x03\x01\x00\x01\x0b"), append([]byte{byte(count)}, entries...))
		want := memoryOf(module)
		rewritten, err := rewrite(module, 1)
		if err != nil || !bytes.Equal(memoryOf(rewritten), want) || !bytes.Equal(memoryOf(module), want) {
			t.Fatalf("seed %d: the memory differs: %v", seed, err)
		}
		if left, _ := joinSegments(count, entries); left < count && want != nil {
			shortened++
		}
	}
	if shortened < 500 {
		t.Errorf("only %d sections were joined", shortened)
	}
}
