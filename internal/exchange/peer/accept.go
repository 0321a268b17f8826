package peer

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

func (n *Network) accept() {
	for {
		raw, err := n.cfg.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && n.ctx.Err() != nil) {
			return
		}
		if err != nil {
			// Out of file descriptors, most likely; some will be closed soon.
			n.cfg.Log.Warn("cannot accept a peer", "error", err)
			time.Sleep(minRedial)
			continue
		}
		sock := n.newSocket(raw)
		ctx, conn := crowd.Watch(n.ctx, sock.Conn)
		sock.Conn = conn
		guest := n.lobby.Admit(conn)
		n.tasks.Go(func() { n.welcome(ctx, sock, guest) })
	}
}

func (n *Network) welcome(ctx context.Context, sock *socket, guest *crowd.Guest) {
	l, err := n.answer(ctx, sock)
	guest.Leave()
	if errors.Is(err, errProbed) {
		return
	}
	if err != nil {
		n.refused.Add(1)
		n.cfg.Log.Debug("refused a connection", "from", sock.RemoteAddr(), "error", err)
		return
	}
	l.remote.serve(l)
}
