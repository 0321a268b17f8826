package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestFoundingAnewKeepsTheScheduleAndARefusedTrialNamesItsFlag(t *testing.T) {
	t.Chdir(t.TempDir())
	run := func(wantCode int, wantText, line string) {
		t.Helper()
		if code, out := try(t, strings.Fields(line)...); code != wantCode || !strings.Contains(out, wantText) {
			t.Fatalf("%s exits with %d:\n%s", line, code, out)
		}
	}
	for i := range 4 {
		run(0, "", fmt.Sprintf("keys auditor --name a%d --out a%[1]d --peer 127.0.0.1:740%[1]d --url http://127.0.0.1:750%[1]d", i))
	}
	run(0, "", "archive init a0.json a1.json a2.json a3.json")
	run(exit.Failure, "needs --test", "archive found --name m --epoch 10s")
	run(0, "", "archive found --name m --epoch 10m --grace 20s --slots 12 --test")
	run(0, "", "archive found --name m --anew --test")
	g, err := mesh.LoadGenesis("archive/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	if s := g.Schedule; s.First < 2 || s.EpochLength() != 10*time.Minute || s.Grace() != 20*time.Second || s.Slots != 12 {
		t.Errorf("founded anew with %+v", s)
	}
	run(0, "2h0m0s each", "archive found --name m --anew --test --epoch 2h")
}
