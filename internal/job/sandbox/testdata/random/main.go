// Command random prints random bytes from the host, and a number from the runtime's own generator.
package main

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
)

func main() { fmt.Println(rand.Text(), mathrand.Uint64()) }
