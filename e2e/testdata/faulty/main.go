// Command faulty is a job that fails, or with an argument never ends.
package main

import (
	"fmt"
	"os"
)

func main() {
	for len(os.Args) > 1 {
		continue
	}
	fmt.Fprintln(os.Stderr, "no such \x1b[31mcolumn")
	os.Exit(4)
}
