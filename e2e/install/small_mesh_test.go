//go:build e2e && linux

package install

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
)

// stopOnFailure ends a script when a command fails. The guide says that a verdict may be thin and
// that a person may be needed, so the commands that report those may exit with 3.
const stopOnFailure = `set -o pipefail
trap 'code=$?; case "$code $BASH_COMMAND" in
	"3 auditmesh verdict --wait" | "3 auditmesh show providers" | "3 auditmesh archive status") ;;
	*) echo "$BASH_COMMAND exited with $code"; tail -n 5 ./*.log; exit 1 ;;
esac' ERR
ip link set lo up
`

func TestTheGuideToASmallMeshWorksAsWritten(t *testing.T) {
	// The guide has fixed ports, and leaves its programs running. So it gets a network and processes of its own.
	isolated := []string{"--net", "--pid", "--mount-proc", "--kill-child"}
	if exec.Command("unshare", append(isolated, "true")...).Run() != nil {
		t.Skip("it needs the right to make namespaces")
	}
	page, err := os.ReadFile(filepath.Join(checkout, "docs/guides/small-mesh.md"))
	check(t, err)
	script := stopOnFailure
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	program := stage.Build(t, "auditmesh")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", append(isolated, "bash", "-c", script+"exit 0")...)
	cmd.Dir, cmd.Env = t.TempDir(), []string{"HOME=" + t.TempDir(), "PATH=" + filepath.Dir(program) + ":" + os.Getenv("PATH")}
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"trailer.bin", "\nhello\n", "The roots match"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("the output lacks %q", want)
		}
	}
}
