package sandbox

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/tetratelabs/wazero/api"
)

// Compiled code cannot be preempted, by a timeout or by Go's collector. wazero
// can return to Go at every turn of a loop, but that makes tight loops many
// times slower and still misses recursion. So the rewriter adds two globals
// and a function to each module:
//
//	fuel   counts down at every loop, function entry and bulk operation
//	stop   is exported, and set by the host to end the job
//	pause  runs when fuel is gone: it returns to Go, obeys stop, and refuels
//
// Fuel only spaces the pauses. It has no effect on a result.
const (
	stopExport = "auditmesh:stop"

	fullTank     = 1 << 16
	bytesPerFuel = 256     // of a function's code, charged at each of its checkpoints
	bulkFuel     = 1 << 10 // for one instruction that may work through all of memory
)

// The added globals and function follow the module's own, so no index moves.
func (w *rewriter) fuelGlobal() uint64    { return w.globals }
func (w *rewriter) stopGlobal() uint64    { return w.globals + 1 }
func (w *rewriter) pauseFunction() uint64 { return w.imports + uint64(len(w.functions)) }

func appendOp(b []byte, op byte, index uint64) []byte {
	return binary.AppendUvarint(append(b, op), index)
}

// appendConst appends i32.const for n under 2^20, padded to three bytes.
func appendConst(b []byte, n uint32) []byte {
	return append(b, opI32Const, byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14))
}

// appendCheckpoint appends "fuel -= cost; if fuel < 0 { pause() }".
func (w *rewriter) appendCheckpoint(b []byte, cost int) []byte {
	b = appendConst(appendOp(b, opGlobalGet, w.fuelGlobal()), uint32(min(cost, fullTank)))
	b = appendOp(append(b, opI32Sub), opGlobalSet, w.fuelGlobal())
	b = append(appendOp(b, opGlobalGet, w.fuelGlobal()), opI32Const, 0, opI32LtS, opIf, typeNone)
	return append(appendOp(b, opCall, w.pauseFunction()), opEnd)
}

// pauseBody returns the code of pause. Growing memory by nothing is its way
// back to Go: an import would renumber every function. The empty loop is where
// the interpreter looks at its context.
func (w *rewriter) pauseBody() []byte {
	b := []byte{0 /* no locals */, opI32Const, 0, opMemoryGrow, 0, opDrop, opLoop, typeNone, opEnd}
	b = append(appendOp(b, opGlobalGet, w.stopGlobal()), opIf, typeNone, opUnreachable, opEnd)
	b = appendOp(appendConst(b, fullTank), opGlobalSet, w.fuelGlobal())
	return append(b, opEnd)
}

// addition returns the entries that metering appends to a section, and their count.
func (w *rewriter) addition(section byte) ([]byte, uint64) {
	switch section {
	case sectionType:
		return []byte{typeFunction, 0, 0}, 1
	case sectionFunction:
		return binary.AppendUvarint(nil, uint64(len(w.paramCounts))), 1
	case sectionGlobal:
		const mutableZero = "\x7f\x01\x41\x00\x0b"
		return []byte(mutableZero + mutableZero), 2
	case sectionExport:
		const kindGlobal = 3
		return appendOp(appendSized(nil, []byte(stopExport)), kindGlobal, w.stopGlobal()), 1
	case sectionCode:
		return appendSized(nil, w.pauseBody()), 1
	}
	return nil, 0
}

// callUntil calls start, and makes it trap at its next pause once ctx ends.
func callUntil(ctx context.Context, instance api.Module, start api.Function) error {
	stop := instance.ExportedGlobal(stopExport).(api.MutableGlobal)
	stopped := make(chan struct{})
	unwatch := context.AfterFunc(ctx, func() {
		stop.Set(math.MaxUint32)
		close(stopped)
	})
	_, err := start.Call(ctx)
	if !unwatch() {
		<-stopped // the instance must outlive the write
	}
	return err
}
