package jobbatch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// maxLineOutput is the largest output that goes into a line of a batch's results.
	maxLineOutput = 1 << 20
	// outputsSuffix turns the path of the results into that of the folder for larger outputs.
	outputsSuffix = ".outputs"
)

var errUnsavedOutput = errors.New("cannot save a job's output")

// saveOutput writes a file in dir, and returns its path from the folder above. The file's name ends
// with the hash of its contents, since the results of an earlier batch may point into the same folder.
func saveOutput(dir, jobName string, output *io.SectionReader) (string, error) {
	id, err := content.Hash(io.NewSectionReader(output, 0, output.Size()), uint64(output.Size()), nil)
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("%s.%x", jobName, id[:16])
	if err := durable.MkdirAll(dir); err != nil {
		return "", err
	}
	return filepath.Base(dir) + "/" + name, durable.Replace(filepath.Join(dir, name), 0o666, func(f *os.File) error {
		_, err := io.Copy(f, output)
		return err
	})
}
