//go:build wasip1

package main

import (
	"fmt"
	"time"
	"unsafe"
)

//go:wasmimport wasi_snapshot_preview1 poll_oneoff
func pollOneoff(in, out unsafe.Pointer, count uint32, events unsafe.Pointer) uint32

//go:wasmimport wasi_snapshot_preview1 clock_time_get
func clockTimeGet(clock uint32, precision uint64, out unsafe.Pointer) uint32

// poll waits for one subscription, and returns the error numbers of the call and of its event.
func poll(subscription [6]uint64) (call uint32, event uint16) {
	var events [4]uint64
	var count uint32
	call = pollOneoff(unsafe.Pointer(&subscription), unsafe.Pointer(&events), 1, unsafe.Pointer(&count))
	return call, uint16(events[1])
}

// clocks makes the calls that Go's runtime never does.
func clocks() string {
	const clockEvent, writeEvent, absoluteTime, processClock, stdout = 0, 2, 1, 2, 1
	var now uint64
	cpuClock := clockTimeGet(processClock, 0, unsafe.Pointer(&now))
	sleepUntil, _ := poll([6]uint64{1: clockEvent, 3: 1e15, 5: absoluteTime})
	before := time.Now()
	_, pollOutput := poll([6]uint64{1: writeEvent, 2: stdout})
	_ = clockTimeGet(0, 0, unsafe.Pointer(&now))
	return fmt.Sprint("cpu clock ", cpuClock, ", sleep until ", sleepUntil, ", poll output ", pollOutput, ", years moved ", (now-uint64(before.UnixNano()))/uint64(365*24*time.Hour))
}
