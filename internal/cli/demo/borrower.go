package demo

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// mostInspections is how often the demo inspects the borrower. A daemon that has just started may refuse to pause.
const mostInspections = 5

// borrow has a provider serve other holders' bytes as its own, and shows that challenges miss that and an inspection does not.
func (d *demo) borrow() error {
	d.heading("Catch a provider that borrows its copies")
	victim, holders, err := d.victim()
	if err != nil {
		return err
	}
	p := holders[0]
	stop, err := d.startBorrowing(p)
	if err != nil {
		return err
	}
	defer stop()
	d.summary.Borrower = p.name
	d.say("%s now passes each read of a whole copy on to another holder, so it answers every challenge rightly.", p.name)
	d.say("An inspection asks it for bytes while the other holders pause.")
	caught := false
	for try := 0; try < mostInspections && !caught; try++ {
		if caught, err = d.failsInspection(p, victim.ID); err != nil {
			return err
		} else if !caught {
			wait.For(d.ctx, epoch/2)
		}
	}
	if !caught {
		return fmt.Errorf("%s has passed %d inspections", p.name, mostInspections)
	}
	d.say("\nThe archive's service convicts by itself after eleven such tests. To save time, the demo does that by hand.")
	if err := d.show("archive", "convict", p.name, "--failed", "keeping", "--allow", loopback); err != nil {
		return err
	}
	if err := d.showConviction(p); err != nil {
		return err
	}
	stop()
	d.say("\nIt serves from its own disk again, and is pardoned.")
	return errors.Join(d.startProvider(p, memberFlags...), d.awaitUp([]*party{p}), d.show("archive", "pardon", p.name))
}

// failsInspection shows one round of tests. It leaves out the error line of a failure, which would look like the demo's own.
func (d *demo) failsInspection(p *party, item mesh.ItemID) (bool, error) {
	const failedATest = 3
	args := []string{"archive", "inspect", p.name, item.String(), "--allow", loopback}
	d.say("\n$ %s", commandLine(args))
	var stderr strings.Builder
	cmd := d.command(d.ctx, args)
	cmd.Stdout, cmd.Stderr = d.out, &stderr
	if err := cmd.Run(); err != nil && cmd.ProcessState.ExitCode() != failedATest {
		return false, fmt.Errorf("%s: %w\n%s", commandLine(args), err, stderr.String())
	}
	return !cmd.ProcessState.Success(), nil
}

func (d *demo) showConviction(p *party) error {
	for range maxVerdicts {
		v, err := d.nextVerdict()
		if err != nil {
			return err
		}
		row, err := v.ProviderNamed(d.ctx, p.name)
		if err != nil {
			return err
		} else if row.Standing == client.FailedInspection {
			return d.showAt([]string{"show", "providers"})
		}
	}
	return fmt.Errorf("%s is convicted, and %d verdicts have not failed it", p.name, maxVerdicts)
}

// startBorrowing moves a provider's daemon to another port, and puts a proxy at its listed address.
func (d *demo) startBorrowing(p *party) (stop func(), err error) {
	behind := &party{name: p.name}
	if behind.addr, err = d.freeAddress(); err != nil {
		return nil, err
	}
	p.end(syscall.SIGTERM)
	if err := errors.Join(d.startProvider(behind, memberFlags...), d.awaitUp([]*party{behind})); err != nil {
		return nil, err
	}
	p.end = behind.end
	listener, err := net.Listen("tcp", p.addr)
	if err != nil {
		return nil, err
	}
	server := &http.Server{ReadHeaderTimeout: patience, Handler: &httputil.ReverseProxy{
		ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			to := behind
			if lender := d.lenderFor(p, r.In.URL.Path); lender != nil {
				to = lender
			}
			r.SetURL(&url.URL{Scheme: "http", Host: to.addr})
		},
	}}
	go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	return func() { _ = server.Close() }, nil
}

// lenderFor returns another holder of the item that a path reads, or nil.
func (d *demo) lenderFor(borrower *party, path string) *party {
	var id mesh.ItemID
	if name, isRead := strings.CutPrefix(path, content.SlicePrefix); !isRead || id.UnmarshalText([]byte(name)) != nil {
		return nil
	}
	i := slices.IndexFunc(d.providers, func(p *party) bool {
		_, err := os.Stat(d.copyPath(p, id))
		return p != borrower && err == nil
	})
	if i < 0 {
		return nil
	}
	return d.providers[i]
}
