package page

import (
	"html/template"
	"net/http"

	"github.com/dustin/go-humanize"

	"github.com/auditmesh/auditmesh/internal/archive/status"
)

var archiveLayout = template.Must(template.New("archive.html").Funcs(template.FuncMap{"bytes": humanize.IBytes}).ParseFS(files, "archive.html"))

// OfArchive returns the handler of the page of the archive's service. latest returns nil until there is a status, and why the last try failed.
func OfArchive(latest func() (*status.Status, error)) http.Handler {
	return withStyle(func(w http.ResponseWriter, _ *http.Request) {
		s, err := latest()
		render(w, archiveLayout, struct {
			*status.Status
			Err error
		}{s, err})
	})
}
