package cli

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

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
				if code != exit.Failure || ctx.Err() == nil {
					t.Errorf("%s: exit code %d, with interrupt %v", name, code, ctx.Err())
				}
			case <-time.After(time.Minute + 3*time.Second):
				t.Errorf("%s: it is still running", name)
			}
		})
	}
}
