package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// A listingFormat writes the listing of a folder.
type listingFormat struct {
	contentType string
	head        func(folder string) string
	row         func(folder string, name client.Name) string
	foot        string
}

var listingFormats = map[string]listingFormat{
	"html":  {"text/html; charset=utf-8", htmlHead, htmlRow, "</table>\n<p>End of the list.</p>\n"},
	"jsonl": {"application/jsonl", func(string) string { return "" }, jsonRow, ""},
}

// serveFolder lists a whole folder in one answer, since tools that follow links would take
// a first page for all of it. It goes by one verdict, and holds one page in memory at a time.
func (g *Gateway) serveFolder(w *answer, r *http.Request, folder string, query url.Values) error {
	// After a listing, rclone's http backend asks about each file, and 'sync' deletes its copy of any that gets no answer.
	if strings.HasPrefix(r.UserAgent(), "rclone/") {
		return refuse(http.StatusForbidden, "", "rclone's http backend can delete files during an outage, so it gets no listings; use the gateway's S3 port")
	}
	format, known := listingFormats[cmp.Or(query.Get("format"), "html")]
	if !known {
		return badRequest("format must be html or jsonl")
	}
	recursive, err := strconv.ParseBool(cmp.Or(query.Get("recursive"), strconv.FormatBool(query.Has("recursive"))))
	if err != nil {
		return badRequest("recursive must be true or false")
	}
	options := client.ListOptions{Prefix: folder, Recursive: recursive}
	page, err := g.source.List(r.Context(), options)
	switch {
	case err != nil:
		return err
	case len(page.Names) == 0 && folder != "":
		return refuse(http.StatusNotFound, "", "nothing is published under %q, by the verdict of epoch %d", folder, page.Epoch)
	case page.Next != "" && !r.ProtoAtLeast(1, 1):
		return refuse(http.StatusHTTPVersionNotSupported, "", "a long listing needs HTTP/1.1, since HTTP/1.0 cannot show that it broke off")
	}
	w.Header().Set("Content-Type", format.contentType)
	if r.Method == http.MethodHead {
		return nil
	}
	for text := bytes.NewBufferString(format.head(folder)); ; {
		for _, name := range page.Names {
			text.WriteString(format.row(folder, name))
		}
		if options.After, options.Epoch = page.Next, page.Epoch; options.After == "" {
			text.WriteString(format.foot)
		}
		if _, err := text.WriteTo(w); err != nil || options.After == "" {
			return err
		}
		if page, err = g.source.List(r.Context(), options); err != nil {
			return err
		}
	}
}

func htmlHead(folder string) string {
	head := fmt.Sprintf("<!doctype html>\n<meta charset=\"utf-8\">\n<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n<title>/%[1]s</title>\n"+
		"<style>body{font-family:sans-serif}h1,a{overflow-wrap:anywhere}td{padding-right:2em}td+td{text-align:right;white-space:nowrap}"+
		"@media(max-width:600px){tr{display:block;padding:.5em 0}td{display:inline-block}td:first-child{display:block;padding:0}td+td{color:#666}}</style>\n<h1>/%[1]s</h1>\n<table>\n", htmlText(folder))
	if folder != "" {
		head += "<tr><td><a href=\"../\">../</a>\n"
	}
	return head
}

func htmlRow(folder string, name client.Name) string {
	relative := strings.TrimPrefix(name.Path, folder)
	link := fmt.Sprintf(`<tr><td><a href="%s">%s</a>`, escape(relative), htmlText(relative))
	if name.IsFolder() {
		return link + "\n"
	}
	return fmt.Sprintf("%s<td>%d<td>%s\n", link, name.Size, modified(name).Format(time.RFC3339))
}

// htmlText shows a name as text, with Go's escapes for what cannot be printed.
func htmlText(name string) string {
	quoted := strconv.QuoteToGraphic(name)
	return html.EscapeString(strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`))
}

// jsonRow adds a URL, which is exact even if the path is not UTF-8.
func jsonRow(_ string, name client.Name) string {
	name.Modified = modified(name)
	row, _ := json.Marshal(struct { // it is plain data
		client.Name
		URL string `json:"url"`
	}{name, filesRoute + escape(name.Path)})
	return string(row) + "\n"
}
