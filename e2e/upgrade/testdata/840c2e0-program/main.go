// This is the Go example in docs/client.md of 840c2e0. It is compiled and never run. Do not update it.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/auditmesh/auditmesh/client"
)

var (
	ctx            = context.Background()
	id             client.ItemID
	offset, length uint64
	file           *os.File
	question       client.Question
)

func main() {
	genesis, err := client.LoadGenesis("genesis.json") // import "github.com/auditmesh/auditmesh/client"
	c, err := client.New(genesis, client.Options{})
	v, err := c.Latest(ctx)      // or c.Next(ctx, v.Epoch), which waits
	item, err := v.Item(ctx, id) // errors.Is(err, client.ErrNotFound) means proved absent
	for _, holder := range item.Passing() {
		fmt.Println(holder.Provider.Name, holder.Provider.URL)
	}
	_, err = c.Get(ctx, id, os.Stdout)
	_, err = c.GetRange(ctx, id, offset, length, os.Stdout)
	_, err = c.Resume(ctx, id, file) // goes on from the file's end
	_, err = c.Next(ctx, v.Epoch)
	_, _, err = c.NextAnswer(ctx, v.Epoch, question)
	fmt.Println(err, client.ErrNotFound)
}
