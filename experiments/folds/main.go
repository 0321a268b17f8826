// Command folds has the prototypes of two tests of keeping: a keyed hash of a shard, and a linear sum whose answers
// from all holders must form a codeword. It also simulates a borrower and a slow trial. Usage: go run . hashed|linear|borrow|trial
package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

const k, n, shardSize = 32, 80, 256 << 20

var src = rand.NewChaCha8([32]byte{1})
var rnd = rand.New(src)

func main() {
	map[string]func(){"hashed": hashed, "linear": linear, "borrow": borrow, "trial": trial}[os.Args[1]]()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func random(size int) []byte {
	b := make([]byte, size)
	src.Read(b)
	return b
}

// timed is the median of five runs.
func timed(f func()) time.Duration {
	var d []time.Duration
	for range 5 {
		t := time.Now()
		f()
		d = append(d, time.Since(t))
	}
	slices.Sort(d)
	return d[2]
}

func quantile(x []float64, q float64) float64 {
	slices.Sort(x)
	return x[int(q*float64(len(x)-1))]
}
