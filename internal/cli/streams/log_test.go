package streams

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestAStalledReaderOfTheLogHoldsUpNothingAndIsToldWhatItMissed(t *testing.T) {
	in, out := io.Pipe()
	defer in.Close()
	log, flush := StartLog(out, slog.NewTextHandler, nil)
	defer flush()
	for range 2 * queuedLines {
		log.Info("a line") // nobody reads yet
	}
	kept := 0
	for lines := bufio.NewScanner(in); lines.Scan() && !strings.Contains(lines.Text(), "lines were dropped"); {
		kept++
	}
	if kept < queuedLines {
		t.Errorf("only %d lines were kept", kept)
	}
}
