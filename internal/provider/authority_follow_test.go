package provider

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestADaemonFollowsAMeshWhoseHistoryTakesLongToFetch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis := meshtest.New(4).Genesis
		genesis.Schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
		a := Follow(t.Context(), genesis, slog.New(slog.DiscardHandler), func(ctx context.Context) (*mesh.Charters, Standing, error) {
			if !wait.For(ctx, time.Hour) {
				return nil, Standing{}, ctx.Err()
			}
			return mesh.Unchanging(&mesh.Charter{Clients: []mesh.Client{{Key: client.Public().Sign}}}), Standing{}, nil
		})
		time.Sleep(time.Hour + time.Second)
		_, err := a.admit(client.Public().Sign)
		check(t, err)
	})
}

func TestAClockFromBeforeTheFoundingDoesNotBringBackTheFoundingCharter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis := meshtest.New(4).Genesis
		genesis.Schedule = mesh.NewSchedule(time.Now().Add(100*time.Hour), time.Hour)
		for recorded, admits := range []bool{true, true, false} {
			a := Follow(t.Context(), genesis, slog.New(slog.DiscardHandler), func(context.Context) (*mesh.Charters, Standing, error) {
				return nil, Standing{}, context.DeadlineExceeded
			})
			a.RecallVerdict(mesh.Epoch(recorded))
			if _, err := a.admit(genesis.Charter.Archive); (err == nil) != admits {
				t.Errorf("with verdict %d on record, the founding key gets %v", recorded, err)
			}
		}
	})
}
