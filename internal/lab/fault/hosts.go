package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

// A Stopped is the home of a host that stays down. The devnet starts its supervisor again and again, but that cannot
// run while its configuration is set aside.
type Stopped struct{ Home home.Home }

const (
	setAside   = ".stopped"
	stopWithin = 2 * time.Minute
)

// StopHost stops a host's supervisor as its operator would, and waits until it has gone.
func (d *Devnet) StopHost(ctx context.Context, host string) (Stopped, error) {
	h := devnet.ValidatorHome(d.home, host)
	return Stopped{h}, stop(ctx, h, func() bool {
		// A supervisor may write the file back, as it would a damaged one.
		return errors.Is(os.Rename(supervisor.ConfigPath(h), supervisor.ConfigPath(h)+setAside), fs.ErrNotExist)
	})
}

// WithoutSigner stops a remote signer for as long as meanwhile takes. A signer's commands need its configuration,
// so this freezes the process that would start it again.
func (d *Devnet) WithoutSigner(ctx context.Context, validator string, meanwhile func() error) (err error) {
	keeper, err := devnet.Keeper(d.home)
	if err != nil || keeper == 0 {
		return cmp.Or(err, errNotRunning)
	}
	if err := syscall.Kill(keeper, syscall.SIGSTOP); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, syscall.Kill(keeper, syscall.SIGCONT)) }()
	if err := stop(ctx, devnet.SignerHome(d.home, validator), func() bool { return true }); err != nil {
		return err
	}
	return meanwhile()
}

// stop ends whatever runs in a home, until nothing does and nothing can start again.
func stop(ctx context.Context, h home.Home, bar func() (wasBarred bool)) error {
	ctx, cancel := context.WithTimeout(ctx, stopWithin)
	defer cancel()
	for signalled := 0; ctx.Err() == nil; sleep.For(ctx, 20*time.Millisecond) {
		wasBarred := bar()
		pid, err := home.Holder(signerhost.LockPath(h))
		if err != nil || pid == 0 && wasBarred {
			return err
		}
		if pid > 0 && pid != signalled {
			signalled = pid
			_ = syscall.Kill(pid, syscall.SIGTERM) // It fails only if the process has ended meanwhile.
		}
	}
	return fmt.Errorf("the program in %s did not stop: %w", h, ctx.Err())
}

// Start lets the devnet start the host again, which takes about a second.
func (s Stopped) Start() error {
	return os.Rename(supervisor.ConfigPath(s.Home)+setAside, supervisor.ConfigPath(s.Home))
}

// KeepOnlyBackup leaves of a host what the manual says to back up, and its log.
func (s Stopped) KeepOnlyBackup() error {
	kept := []string{"validator.toml" + setAside, "keys", "signing", "identity.key", "validator.log"}
	entries, err := os.ReadDir(string(s.Home))
	for _, entry := range entries {
		if !slices.Contains(kept, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(s.Home.Path(entry.Name())))
		}
	}
	return err
}

// MoveAway restarts a host behind a round trip, which every link that a peer dials to it takes. Its nodes listen on
// other ports from then on, so the devnet cannot reach them once ctx has ended.
func (d *Devnet) MoveAway(ctx context.Context, host string, roundTrip time.Duration) error {
	config, err := supervisor.LoadConfig(devnet.ValidatorHome(d.home, host))
	if err != nil {
		return err
	}
	var ports devnet.Reservation
	blocks, err := ports.Choose(d.home, 1)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, ports.Release)
	stopped, err := d.StopHost(ctx, host)
	if err != nil {
		return err
	}
	near, w := cmp.Or(config.PeerListen, config.Address), &Wire{oneWay: roundTrip / 2}
	config.PeerListen = blocks[0].Peer
	for slot := range uint8(chain.MaxLedgers) {
		listener, err := net.Listen("tcp", near.At(slot))
		if err != nil {
			return err
		}
		w.serve(ctx, listener, config.PeerListen.At(slot))
	}
	return errors.Join(config.Save(stopped.Home), os.Remove(supervisor.ConfigPath(stopped.Home)+setAside))
}
