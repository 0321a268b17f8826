package main

import (
	"fmt"
	"runtime/metrics"
)

// memoryUse describes what the runtime's memory is used for, in MB. Objects include garbage.
func memoryUse() string {
	class := func(name string) uint64 {
		sample := []metrics.Sample{{Name: "/memory/classes/" + name + ":bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64() / 1e6
	}
	return fmt.Sprintf("objects %d, gaps between them %d, free pages %d, stacks %d, the collector's own %d",
		class("heap/objects"), class("heap/unused"), class("heap/free"), class("heap/stacks"), class("metadata/other")+class("metadata/mspan/inuse"))
}
