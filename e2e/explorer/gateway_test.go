//go:build e2e

package explorer

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/gateway"
)

func TestABrowserGetsEachKindOfFileFromTheGatewaysListing(t *testing.T) {
	// The header of one second of sound, with 8,000 samples of a byte.
	const wave = "RIFF\x64\x1f\x00\x00WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x40\x1f\x00\x00\x40\x1f\x00\x00\x01\x00\x08\x00data\x40\x1f\x00\x00"
	files := map[string]storedFile{
		"talk.wav":    storedFile(wave + strings.Repeat("\x80", 8000)),
		"page.html":   "<script>alert(1)</script>",
		"drawing.svg": `<svg xmlns="http://www.w3.org/2000/svg"><script>alert(1)</script></svg>`,
	}
	for _, name := range []string{"all.gz", "data.bin", "README", "paper.pdf", strings.Repeat("long_name_", 20)} {
		files[name] = storedFile("this is " + name)
	}
	g := gateway.New(gateway.Config{Source: oneFolder{files: files}, Log: slog.New(slog.DiscardHandler)})
	browse(t, "gateway", "FOLDER="+serve(t, g.HTTP())+"files/")
}

// oneFolder is as much of a gateway.Source as a listing and its links need.
type oneFolder struct {
	gateway.Source
	files map[string]storedFile
}

func (f oneFolder) name(path string) client.Name {
	return client.Name{Path: path, ID: content.ID([]byte(f.files[path])), Size: uint64(len(f.files[path]))}
}

func (f oneFolder) Lookup(_ context.Context, path string) (*client.Name, error) {
	return new(f.name(path)), nil
}

func (f oneFolder) List(context.Context, client.ListOptions) (*client.Page, error) {
	page := new(client.Page)
	for path := range f.files {
		page.Names = append(page.Names, f.name(path))
	}
	return page, nil
}

func (f oneFolder) Open(_ context.Context, id client.ItemID) (gateway.Item, error) {
	for path, file := range f.files {
		if f.name(path).ID == id {
			return file, nil
		}
	}
	return nil, client.ErrNotFound
}

type storedFile string

func (f storedFile) GetRange(_ context.Context, offset, length uint64, w io.Writer) (*client.Transfer, error) {
	_, err := w.Write([]byte(f[offset : offset+length]))
	return new(client.Transfer), err
}
