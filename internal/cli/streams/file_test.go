package streams

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnOutputNeverReplacesALink(t *testing.T) {
	t.Chdir(t.TempDir())
	redirected, err := os.Create("redirected")
	check(t, err)
	defer redirected.Close()
	check(t, os.Symlink(fmt.Sprint("/dev/fd/", redirected.Fd()), "descriptor"), os.MkdirAll("a/b", 0o700),
		os.Symlink("a/b", "folder"), os.Symlink("folder/../new", "dangling"))
	for link, want := range map[string][2]string{"descriptor": {"redirected", "12"}, "dangling": {"a/new", "2"}} {
		for _, text := range []string{"1", "2"} {
			check(t, WriteOutput(commandOf(t), link, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
		}
		_, replaced := os.Readlink(link)
		if got, _ := os.ReadFile(want[0]); string(got) != want[1] || replaced != nil {
			t.Errorf("through %s, %s holds %q: %v", link, want[0], got, replaced)
		}
	}
	if check(t, os.Symlink("/dev/fd/1", "stdout")); !ToStdout("stdout") {
		t.Error("a summary would be printed into the output")
	}
}

func commandOf(t *testing.T) *cobra.Command {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	return cmd
}

func TestAnInterruptEndsAWriteThatNobodyReads(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	defer reader.Close()
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(writer)
	go func() {
		_, _ = reader.Read(make([]byte, 1)) // the write has begun
		interrupt()
	}()
	err := WriteOutput(cmd, "-", func(w io.Writer) error {
		_, err := w.Write([]byte("more than is read"))
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
