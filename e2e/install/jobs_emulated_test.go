//go:build e2e && linux

package install

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
)

// The sandbox's tests compare results with fixed bytes, so passing them on a
// second processor shows that both give the same results.
func TestJobsGiveTheSameResultsOnARM(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs qemu's user-mode emulation")
	}
	cmd := exec.Command("go", "test", "-count=1", "-exec", "qemu-aarch64", "-run", "Generated|NaNs|Traps|WordCount|DependOnTheMachine", "../../internal/job/sandbox")
	cmd.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
