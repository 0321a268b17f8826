package demo

import (
	"fmt"
	"io"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// publishedAs is the public name of the demo's folder.
const publishedAs = "demo"

// serve starts a gateway, and reads through it.
func (d *demo) serve() (err error) {
	d.heading("Start a gateway, for browsers, curl, rclone and S3 clients")
	p := &party{name: "gateway"}
	if p.addr, err = d.freeAddress(); err != nil {
		return err
	}
	s3, err := d.freeAddress()
	if err != nil {
		return err
	}
	args := []string{"gateway", "--genesis", archive.GenesisFile, "--listen", p.addr, "--s3-listen", s3}
	d.say("\n$ %s &", commandLine(args))
	if err := d.start(p, args...); err != nil {
		return err
	}
	if err := d.awaitUp([]*party{p}); err != nil {
		return err
	}
	d.summary.Gateway, d.summary.S3 = p.url(), "http://"+s3
	if _, err := d.download(d.filesURL()); err != nil {
		return err
	}
	d.say("It lists the files at %s", d.filesURL())
	item := fmt.Sprintf("%s/items/%s", p.url(), d.summary.Item)
	n, err := d.download(item)
	if err == nil {
		d.say("It sent the damaged item, %d verified bytes, from %s", n, item)
	}
	return err
}

func (d *demo) filesURL() string { return d.summary.Gateway + "/files/" + publishedAs + "/" }

// download reads a URL, and returns its length.
func (d *demo) download(url string) (int64, error) {
	request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(answer.Body)
		return 0, fmt.Errorf("%s: %s: %s", url, answer.Status, reason)
	}
	return io.Copy(io.Discard, answer.Body)
}
