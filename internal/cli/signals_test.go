package cli

import (
	"context"
	"errors"
	"io"
	"testing"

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
