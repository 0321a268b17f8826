package fetch

import (
	"context"
	"errors"
	"net"
	"strconv"
	"time"
)

var errMoving = errors.New("a provider that is moving has no single address")

// Knock opens the connection that a read of a provider with one address would, and hangs up.
// If it fails, so would that read, and OutcomeOf says whose fault it was.
func (f *Fetcher) Knock(ctx context.Context, at Source) error {
	if at.Else != nil {
		return local(errMoving)
	}
	place, err := ParsePlace(at.URL)
	if err != nil {
		return err
	}
	conn, err := f.dialer.dial(ctx, net.JoinHostPort(place.host, strconv.Itoa(int(place.port))), time.Now().Add(f.config.Timeout))
	if ctx.Err() != nil && err != nil {
		return local(context.Cause(ctx))
	} else if err != nil {
		return err
	}
	reset(conn.Conn)
	return nil
}
