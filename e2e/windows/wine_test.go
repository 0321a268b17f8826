//go:build e2e && linux && amd64

// Package windows runs the Windows build under Wine: its unit tests, and the program in a Linux mesh.
package windows

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/e2e/stage"
)

// home holds both builds of the program, and Wine's drive C and registry.
var home string

func TestMain(m *testing.M) {
	var err error
	if home, err = os.MkdirTemp("", "auditmesh-wine-"); err != nil {
		panic(err)
	}
	code := 1
	if err := prepare(); err != nil {
		fmt.Println(err)
	} else {
		code = m.Run()
	}
	_ = tool("wineserver", "--kill").Run() // only the processes of this WINEPREFIX
	_ = os.RemoveAll(home)
	os.Exit(code)
}

// tool returns a command for which Go builds for Windows, and Wine uses home.
// Its addresses are not random, since Wine fails to start if its heap lands on a page that Windows has at a fixed address.
func tool(name string, args ...string) *exec.Cmd {
	cmd := exec.Command("setarch", append([]string{"--addr-no-randomize", name}, args...)...)
	cmd.Env = append(os.Environ(), "GOOS=windows", "WINEPREFIX="+home, "WINEDEBUG=-all", "LC_ALL=C.UTF-8", "XDG_STATE_HOME=",
		"WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe=") // so that it downloads nothing, and adds to no menu
	return cmd
}

func prepare() error {
	// Wine starts services only from its second boot on.
	for _, line := range []string{"wine wineboot --init", "wineserver --wait", "wineserver --persistent=120", "wine wineboot"} {
		args := strings.Fields(line)
		if line == "wine wineboot" {
			if err := addDrives(); err != nil {
				return err
			}
		}
		if err := tool(args[0], args[1:]...).Run(); err != nil { // what it leaves running would hold a pipe for its output open
			return fmt.Errorf("%s: %w", line, err)
		}
	}
	for _, cmd := range []*exec.Cmd{
		tool("x86_64-w64-mingw32-gcc", "-shared", "-o", home+"/drive_c/windows/system32/bcryptprimitives.dll", "testdata/bcryptprimitives.c", "-ladvapi32"),
		tool("go", "build", "-trimpath", "-o", home+"/auditmesh.exe", "../../cmd/auditmesh"),
	} {
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", cmd.Args, err, out)
		}
	}
	_, err := stage.BuildInto(home, "auditmesh")
	return err
}

// addDrives makes the drives that tests plug in. Windows gives every disk a volume name, and Wine only those that it boots with.
func addDrives() (err error) {
	for _, drive := range []string{"q:", "r:", "s:"} {
		dir := home + "/drive_" + drive[:1]
		err = errors.Join(err, os.Mkdir(dir, 0o755), os.Symlink(dir, home+"/dosdevices/"+drive))
	}
	return err
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// slow matches the tests that take minutes under Wine, where each use of a file is a message to one process.
const slow = "NoOrderOfPrunes|NeverHoldsMoreThanWasOffered|DamagedProgressFile|BytesAreGoneIsCalledLost/seed_[1-9]"

var all = flag.Bool("all", false, "run the slow unit tests under Wine too")

// It compiles, so it does not run beside the meshes.
func TestTheUnitTestsOfTheSystemPackagesAndTheDaemonPass(t *testing.T) {
	goroot, err := tool("go", "env", "GOROOT").Output()
	check(t, err)
	added := strings.TrimSpace(string(goroot)) + "/src/internal/syscall/windows/wine_windows.go"
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{added: "testdata/delete.go.txt"}})
	check(t, errors.Join(err, os.WriteFile(home+"/overlay.json", overlay, 0o600)))
	skipped := "Job|Module" // Windows runs no jobs
	if !*all {
		skipped += "|" + slow
	}
	out, err := tool("go", "test", "-trimpath", "-count=1", "-short", "-overlay", home+"/overlay.json", "-exec", "wine",
		"-skip", skipped, "../../internal/system/...", "../../internal/provider",
		"../../internal/provider/folderstore", "../../internal/provider/bucketstore", "../../internal/provider/jobqueue",
		"../../internal/upkeep/page", "../../internal/upkeep/webhook").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
