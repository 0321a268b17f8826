package auditor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// logOtherVersions adds versions of a batch to the log of auditor 0, which is stopped, until they
// take twice replayMemory. It returns the last, and the size of all.
func (c *cluster) logOtherVersions(author mesh.AuditorID) (last *batch.Batch, size int) {
	rng, noise := rand.New(rand.NewPCG(1, 1)), make([]batch.Result, 2<<20)
	for i := range noise {
		noise[i].Passes = uint8(rng.IntN(4))
	}
	var records []store.Record
	for body := (batch.Body{Results: batch.Compress(noise)}); size < 2*replayMemory; size += len(last.Bytes()) {
		last = batch.Sign(c.Auditors[author], c.Genesis.ID(), batch.Header{Version: batch.V2, Epoch: 1, Author: author, Catalog: uint64(size)}, body)
		records = append(records, store.Record{Epoch: 1, Data: replica.Packet{Epoch: 1, Message: &exchange.Spare{Raw: last.Bytes()}}.Encode()})
	}
	log, _, err := store.Open(c.dataDir(0, RecordsDir))
	must(0, err)
	must(0, errors.Join(log.Commit(records, 0), log.Close()))
	return last, size
}

func TestAFloodOfBatchesIsHeldInFilesAndSurvivesTheirLoss(t *testing.T) {
	survivesLossOfOverflow(t, func(path string) error { return os.Truncate(path, 0) })
}

func TestBatchesAreServedAgainAfterTheirFilesAreDeleted(t *testing.T) {
	survivesLossOfOverflow(t, os.Remove)
}

func survivesLossOfOverflow(t *testing.T, spoil func(path string) error) {
	virtual(t, func(t *testing.T) {
		c := newCluster(t, func(mesh.AuditorID, *Config, *Seams) {}, func(g *mesh.Genesis) {
			g.Schedule.StartMillis += time.Hour.Milliseconds()
			g.Charter.Params.BatchProviders = 1 << 22
		})
		c.start(0, 1, 2)
		c.await(0, Recovered, 0)
		c.stop(0, 1, 2)
		last, size := c.logOtherVersions(3)
		c.start(0)
		if !bytes.Equal(c.askForSpare(1, last), last.Bytes()) {
			t.Fatal("another batch was served")
		}
		inFiles := 0
		for _, path := range must(filepath.Glob(c.dataDir(0, RecordsDir, overflowDir, "*", "*"))) {
			inFiles += int(must(os.Stat(path)).Size())
			must(0, spoil(path))
		}
		if inFiles < size-replayMemory {
			t.Errorf("only %d of %d bytes are in files", inFiles, size)
		}
		if !bytes.Equal(c.askForSpare(2, last), last.Bytes()) {
			t.Error("another batch was served after the loss")
		}
		c.await(0, DiskFailed, 0)
	})
}

// askForSpare takes a stopped auditor's seat, and asks auditor 0 for a batch of slot 0 on each connection, until it answers.
func (c *cluster) askForSpare(id mesh.AuditorID, b *batch.Batch) (raw []byte) {
	t := c.t
	listener, listenErr := c.listen(t.Context(), label(id, 1))
	asker, err := peer.Start(peer.Config{
		Mesh: c.Genesis.ID(), Secrets: []*keys.Secret{c.Auditors[id]}, Listener: listener, MaxMessage: replica.MaxMessage,
		Dial: func(ctx context.Context, _ mesh.AuditorID, addr string) (net.Conn, error) {
			return c.dial(ctx, "", addr)
		},
		Heartbeat: time.Second, Log: slog.New(slog.DiscardHandler),
	})
	if err := errors.Join(listenErr, err); err != nil {
		t.Fatal(err)
	}
	defer asker.Close()
	members := origin(c.Genesis).members()
	asker.SetMembers([]peer.Member{members[0], members[id]})

	want := &exchange.Want{Spares: []exchange.Version{{Position: uint(b.Author), ID: b.ID()}}}
	for deadline := time.After(time.Minute); raw == nil; {
		select {
		case <-asker.Ready():
		case <-deadline:
			t.Fatal("the batch was not served")
		}
		asker.Next(func(e peer.Event) {
			p, _ := replica.Decode(e.Data)
			if spare, ok := p.Message.(*exchange.Spare); ok {
				raw = bytes.Clone(spare.Raw)
			} else if e.Kind == peer.Up {
				asker.Send(0, peer.Urgent, replica.Packet{Epoch: 1, Message: want}.Encode())
			}
		})
	}
	return raw
}

// The manual's bound on memory rests on the size of that room.
func TestBatchesHaveTheRoomInMemoryThatTheManualStates(t *testing.T) {
	stated := fmt.Appendf(nil, "the first %d MiB of its log", replayMemory>>20)
	if !bytes.Contains(must(os.ReadFile("../agree/replica/README.md")), stated) {
		t.Errorf("the replica's README does not say that %s", stated)
	}
}
