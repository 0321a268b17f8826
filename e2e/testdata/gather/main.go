// Gather copies /in to /out, and prints the size of its input and of its arguments, and a random number.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"
)

func main() {
	size, _ := io.Copy(io.Discard, os.Stdin)
	fmt.Println(size, len(strings.Join(os.Args[1:], "")), rand.Text())
	fmt.Fprintln(os.Stderr, "3 rows dropped")
	for os.Args[len(os.Args)-1] == "loop" {
		continue
	}
	if err := os.CopyFS("/out", os.DirFS("/in")); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
