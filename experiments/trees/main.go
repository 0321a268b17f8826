// Command trees counts what one challenge costs on a server that takes one
// range a request, with the product's tree file and with a Bao outboard.
//
//	go run ./trees
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math/bits"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

const trials = 1000

func main() {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []uint64{1 << 20, 160 << 20, 10 << 30} {
		var levels, outboard cost
		groups := size / content.GroupSize
		for range trials {
			group := random.Uint64N(groups)
			levels.ofLevels(size, group)
			outboard.ofOutboard(groups, group)
		}
		fmt.Printf("%6d MiB: levels %v, file %d B; outboard %v, file %d B\n", size>>20, levels, content.TreeSize(size), outboard, 8+64*(groups-1))
	}
}

// cost is the requests and bytes for the tree alone, over all trials.
type cost struct{ requests, bytes uint64 }

func (c cost) String() string {
	return fmt.Sprintf("%.1f requests, %d B", float64(c.requests)/trials, c.bytes/trials)
}

func (c *cost) ofLevels(size, group uint64) {
	tree := func(_, length uint64) (io.Reader, error) {
		c.requests, c.bytes = c.requests+1, c.bytes+length
		return bytes.NewReader(make([]byte, length)), nil
	}
	data := func(_, _ uint64) (io.Reader, error) { return nil, nil }
	if _, err := content.Remote(size, content.Range{Offset: group * content.GroupSize, Length: 1}, tree, data); err != nil {
		log.Fatal(err)
	}
}

// ofOutboard walks a pre-order file of 64-byte parents, and joins reads that
// lie within 2 KiB of each other, as the product does.
func (c *cost) ofOutboard(groups, group uint64) {
	for at, end := uint64(0), uint64(0); groups > 1; {
		if end == 0 || at-end > 2048 {
			c.requests++
			end = at
		}
		c.bytes += at + 64 - end
		end = at + 64
		if left := uint64(1) << (bits.Len64(groups-1) - 1); group < left {
			at, groups = at+64, left
		} else {
			at, groups, group = at+64*left, groups-left, group-left
		}
	}
}
