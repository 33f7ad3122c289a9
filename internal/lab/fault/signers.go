package fault

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

// SignalSigner sends a signal to a validator's remote signer, if that runs. The devnet restarts one that is killed, a second later.
func (d *Devnet) SignalSigner(validator string, signal syscall.Signal) error {
	pid, err := home.Holder(signerhost.LockPath(devnet.SignerHome(d.home, validator)))
	if pid > 0 {
		if err = syscall.Kill(pid, signal); errors.Is(err, syscall.ESRCH) {
			return nil
		}
	}
	return err
}

// A Wire lies between one host and its remote signer, or its peers. While it is cut nothing passes, and neither end is told.
type Wire struct {
	IsCut  atomic.Bool
	oneWay time.Duration
}

// LayWire restarts a host's nodes with a Wire to their signer, which lasts until ctx ends.
func (d *Devnet) LayWire(ctx context.Context, host string, roundTrip time.Duration) (*Wire, error) {
	h := devnet.ValidatorHome(d.home, host)
	config, err := supervisor.LoadConfig(h)
	if err != nil {
		return nil, err
	}
	direct := *config
	identity, signer, err := config.Signer.Split()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	w := &Wire{oneWay: roundTrip / 2}
	w.serve(ctx, listener, signer)
	// The supervisor reads the file only at a restart, so the devnet can later be started again without the wire.
	config.Signer = remotesigner.NewAddress(identity, listener.Addr().String())
	return w, errors.Join(config.Save(h), devnet.Control(d.home, host).Roll(ctx), direct.Save(h))
}

// serve carries a listener's connections to an address, until ctx ends.
func (w *Wire) serve(ctx context.Context, listener net.Listener, address string) {
	context.AfterFunc(ctx, func() { _ = listener.Close() }) // Nothing rests on it.
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go w.join(ctx, near, address)
		}
	}()
}

// join ignores errors, since either end sees them as the end of its connection.
func (w *Wire) join(ctx context.Context, near net.Conn, address string) {
	far, err := net.Dial("tcp", address)
	if err != nil {
		_ = near.Close()
		return
	}
	go w.carry(ctx, near, far)
	w.carry(ctx, far, near)
}

func (w *Wire) carry(ctx context.Context, to, from net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 256)
	go func() {
		defer close(underWay)
		buffer := make([]byte, 32<<10)
		for isOpen := true; isOpen; {
			size, err := from.Read(buffer)
			isOpen = err == nil
			underWay <- packet{slices.Clone(buffer[:size]), time.Now().Add(w.oneWay)}
		}
	}()
	for p := range underWay {
		time.Sleep(time.Until(p.due))
		for isAlive := true; isAlive && w.IsCut.Load(); {
			isAlive = sleep.For(ctx, 10*time.Millisecond)
		}
		_, _ = to.Write(p.data)
	}
	_ = to.Close()
}
