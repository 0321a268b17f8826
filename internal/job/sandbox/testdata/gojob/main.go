// Command gojob prints all that it can learn about the world outside.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"os"
	"time"
)

func main() {
	first := make([]byte, 4)
	n, _ := os.Stdin.Read(first)
	rest, _ := io.ReadAll(os.Stdin)
	_, dirErr := os.ReadDir("/")
	time.Sleep(time.Hour)
	fmt.Println(os.Args, os.Environ(), n, len(rest), dirErr != nil, time.Now().UTC().Format("2006-01-02T15"), rand.Text()[:4])
	fmt.Printf("%x\n", math.Float64bits(math.Sqrt(-float64(n))))
	fmt.Println(clocks())
	order := map[int]bool{}
	for i := range 20 {
		order[i] = true
	}
	for i := range order {
		fmt.Print(i, " ")
	}
}
