// Command tail prints the last 2000 bytes of /input, as often as its first argument says.
// A second argument is a number of MiB to allocate.
package main

import (
	"log"
	"os"
	"strconv"
)

var ballast []byte

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) > 2 {
		ballast = make([]byte, must(strconv.Atoi(os.Args[2]))<<20)
	}
	input, tail := must(os.Open("/input")), make([]byte, 2000)
	must(input.ReadAt(tail, must(input.Stat()).Size()-int64(len(tail))))
	for range must(strconv.Atoi(os.Args[1])) {
		must(os.Stdout.Write(tail))
	}
}
