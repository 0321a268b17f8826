//go:build e2e && linux

package install

import (
	"os"
	"os/exec"
	"testing"
)

// Released programs are not linked with C, and confine a job in another way than those built with -race.
func TestJobsAreConfinedInAProgramWithoutC(t *testing.T) {
	cmd := exec.Command("go", "test", "-count=1", "-run", "Confined", "../../internal/job/sandbox")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
