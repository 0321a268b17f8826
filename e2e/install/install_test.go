//go:build e2e && linux

// Package install tests the ways in which a user gets the program.
package install

import (
	"archive/zip"
	"debug/elf"
	"debug/macho"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/demo"
)

const (
	checkout = "../.."
	module   = "github.com/auditmesh/auditmesh"
	version  = "v0.0.1"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run runs a command in dir, with more of an environment, and returns its output.
func run(t *testing.T, dir string, env []string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", args, err, out, &stderr)
	}
	return string(out)
}

// startDemo runs the demo in an empty folder and with no tools on its path, and
// leaves its mesh up until the test ends.
func startDemo(t *testing.T, program string) (summary demo.Summary) {
	if got := run(t, "/", nil, program, "--version"); !strings.HasSuffix(got, " "+version+"\n") {
		t.Errorf("the program calls itself %q", got)
	}
	var story strings.Builder
	cmd := exec.Command(program, "demo", "--json", "--keep-running")
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), []string{"TMPDIR=" + t.TempDir()}, &story
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGINT)
		if err := cmd.Wait(); err != nil || !strings.Contains(story.String(), "The roots match") {
			t.Errorf("the demo ended with %v:\n%s", err, &story)
		}
	})
	check(t, json.NewDecoder(stdout).Decode(&summary))
	return summary
}

// checkLinks checks that the relative links of every Markdown page under dir lead to files.
func checkLinks(t *testing.T, dir string) {
	relativeLink := regexp.MustCompile(`\]\(([^)#: ]+)[)#]`)
	check(t, filepath.WalkDir(dir, func(page string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		text, err := os.ReadFile(page)
		for _, link := range relativeLink.FindAllStringSubmatch(string(text), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), link[1])); err != nil {
				t.Errorf("%s has a broken link: %v", page, err)
			}
		}
		return err
	}))
}

func TestAReleaseRunsTheDemoAndItsARMBuildRecomputesTheRoot(t *testing.T) {
	dist := t.TempDir()
	run(t, checkout, nil, "make", "release", "VERSION="+version, "DIST="+dist)
	run(t, dist, nil, "sha256sum", "--check", "SHA256SUMS")
	unpack := func(platform string) (program string) {
		name := "auditmesh-" + version + "-" + platform
		run(t, dist, nil, "tar", "-xzf", name+".tar.gz")
		run(t, filepath.Join(dist, name), nil, "ls", "LICENSE", "docs/guides/auditor.md", "deploy/auditmesh-auditor.service")
		return filepath.Join(dist, name, "auditmesh")
	}
	for platform, cpu := range map[string]macho.Cpu{"darwin-amd64": macho.CpuAmd64, "darwin-arm64": macho.CpuArm64} {
		f, err := macho.Open(unpack(platform))
		check(t, err)
		if f.Close(); f.Cpu != cpu {
			t.Errorf("the build for %s is for %v", platform, f.Cpu)
		}
	}
	windows := "auditmesh-" + version + "-windows-amd64"
	zipped, err := zip.OpenReader(filepath.Join(dist, windows+".zip"))
	check(t, err)
	defer zipped.Close()
	for _, name := range []string{"auditmesh.exe", "docs/guides/windows.md"} {
		_, err := fs.Stat(zipped, windows+"/"+name)
		check(t, err)
	}
	arm := unpack("linux-arm64")
	checkLinks(t, filepath.Dir(arm))
	f, err := elf.Open(arm)
	check(t, err)
	if f.Close(); f.Machine != elf.EM_AARCH64 {
		t.Fatalf("the build for linux-arm64 is for %v", f.Machine)
	}

	// The demo's last verdict has a failed provider and an absent auditor.
	shown := startDemo(t, unpack("linux-"+runtime.GOARCH))
	out := run(t, shown.Dir, nil, "qemu-aarch64", arm, "verify", "--state", t.TempDir(), "--epoch", fmt.Sprint(shown.Epoch))
	if !strings.Contains(out, "recomputed  "+shown.Root.String()) {
		t.Errorf("the mesh signed %v, and on ARM:\n%s", shown.Root, out)
	}
}

// The Go tools fetch the module from a repository that has only tracked files.
func TestAnInstallFromAGitURLRunsTheDemo(t *testing.T) {
	repo, bin := t.TempDir(), t.TempDir()
	run(t, checkout, nil, "sh", "-ec", `git ls-files -z | tar --null --ignore-failed-read -T - -cf - | tar -xf - -C "$0"`, repo)
	run(t, repo, nil, "sh", "-ec", "git init -q; git add -f .; git -c user.name=test -c user.email=test@example.org commit -qm test; git tag "+version)
	settings := strings.Fields(run(t, checkout, nil, "go", "env", "GOMODCACHE", "GOPROXY"))
	run(t, bin, []string{
		"GOBIN=" + bin, "CGO_ENABLED=0", "GOPRIVATE=" + module, "GONOPROXY=" + module, "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repo + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + module,
		// The made-up version must stay out of the user's module cache.
		"GOMODCACHE=" + t.TempDir(), "GOPROXY=file://" + settings[0] + "/cache/download," + settings[1],
	}, "go", "install", "-modcacherw", "-trimpath", module+"/cmd/auditmesh@"+version)
	startDemo(t, filepath.Join(bin, "auditmesh"))
}
