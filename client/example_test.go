package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"

	"github.com/auditmesh/auditmesh/client"
)

// This reads the test vectors' mesh from a static mirror. A real client needs
// only the genesis: client.New(genesis, client.Options{}).
func Example() {
	mirror := httptest.NewServer(http.FileServer(http.Dir("../testdata/vectors/site")))
	defer mirror.Close()
	state, err := os.MkdirTemp("", "example")
	check(err)
	defer os.RemoveAll(state)

	genesis, err := client.LoadGenesis("../testdata/vectors/site/v1/genesis.json")
	check(err)
	c, err := client.New(genesis, client.Options{StateDir: state, Servers: []string{mirror.URL}, OnlyServers: true})
	check(err)

	ctx := context.Background()
	v, err := c.Latest(ctx)
	check(err)
	fmt.Printf("epoch %d, signed by %d of %d\n", v.Epoch, v.Signers, v.RosterSize)

	p, err := v.ProviderNamed(ctx, "provider-17")
	check(err)
	fmt.Println(p.Name, p.Standing)

	_, err = v.ProviderNamed(ctx, "nobody")
	fmt.Println("proved absent:", errors.Is(err, client.ErrNotFound))

	past, err := c.At(ctx, 2)
	check(err)
	evidence, err := past.Prove(ctx, client.Question{Kind: client.AskProvider, Provider: 4})
	check(err)
	checked, err := client.CheckEvidence(genesis, evidence) // offline
	check(err)
	fmt.Println("in epoch", checked.Epoch, checked.Answers[0].Provider.Name, checked.Answers[0].Provider.Standing)
	// Output:
	// epoch 8, signed by 7 of 9
	// provider-17 passing
	// proved absent: true
	// in epoch 2 provider-4 failed-rate
}

func ExampleClient_Get() {
	id, err := client.ParseItemID(os.Args[1])
	check(err)
	_, err = open().Get(context.Background(), id, os.Stdout)
	check(err)
}

func ExampleClient_Next() {
	c, seen := open(), client.Epoch(0)
	for {
		v, err := c.Next(context.Background(), seen)
		check(err)
		fmt.Println("epoch", v.Epoch, "arrived", v.Age(), "after its cutoff")
		seen = v.Epoch
	}
}

func ExampleClient_Run() {
	key, err := client.LoadKey("client.key")
	check(err)
	module, err := os.ReadFile("count.wasm")
	check(err)
	id, err := client.ParseItemID(os.Args[1])
	check(err)
	run, err := open().Run(context.Background(), key, client.Job{Module: module, Input: id})
	check(err)
	if run.Result.Status == client.JobExited {
		fmt.Printf("%s", run.Result.Output)
	}
}

func ExampleVerdict_Convictions() {
	key, err := client.LoadKey("client.key")
	check(err)
	module, err := os.ReadFile("count.wasm")
	check(err)
	id, err := client.ParseItemID(os.Args[1])
	check(err)
	ctx, c, job := context.Background(), open(), client.Job{Module: module, Input: id}
	run, err := c.Run(ctx, key, job)
	check(err)

	v, err := c.Latest(ctx) // hours or weeks later
	check(err)
	convictions, err := v.Convictions(ctx, run.Epoch+1)
	check(err)
	if convictions.Against(run.Record.Provider, run.Epoch) != nil {
		job.Avoid = append(job.Avoid, run.Record.Provider)
		run, err = c.Run(ctx, key, job)
		check(err)
	}
	fmt.Printf("%s", run.Result.Output)
}

func open() *client.Client {
	genesis, err := client.LoadGenesis("genesis.json")
	check(err)
	c, err := client.New(genesis, client.Options{})
	check(err)
	return c
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
