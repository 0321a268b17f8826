package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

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
	err := writeOutput(cmd, "-", func(w io.Writer) error {
		_, err := w.Write([]byte("more than is read"))
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestAnInterruptEndsACommandOnAnyBlockedStream(t *testing.T) {
	for name, use := range map[string]func(*cobra.Command) (int, error){
		"input":  func(cmd *cobra.Command) (int, error) { return cmd.InOrStdin().Read(make([]byte, 1)) },
		"output": func(cmd *cobra.Command) (int, error) { return io.WriteString(cmd.OutOrStdout(), "text") },
		"errors": func(cmd *cobra.Command) (int, error) { return io.WriteString(cmd.ErrOrStderr(), "text") },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithTimeout(t.Context(), time.Minute)
			defer interrupt()
			silent, _ := io.Pipe()
			_, full := io.Pipe()
			defer silent.Close()
			defer full.Close()
			_, alsoFull := io.Pipe()
			defer alsoFull.Close()
			root := &cobra.Command{SilenceErrors: true, SilenceUsage: true, RunE: func(cmd *cobra.Command, _ []string) error {
				_, err := use(cmd)
				return err
			}}
			root.Flags().String("config", "", "")
			root.SetArgs([]string{})
			root.SetIn(silent)
			root.SetOut(full)
			root.SetErr(alsoFull)
			ended := make(chan int, 1)
			go func() { ended <- execute(ctx, root) }()
			select {
			case code := <-ended:
				if code != exitFailure || ctx.Err() == nil {
					t.Errorf("%s: exit code %d, with interrupt %v", name, code, ctx.Err())
				}
			case <-time.After(time.Minute + 3*time.Second):
				t.Errorf("%s: it is still running", name)
			}
		})
	}
}
