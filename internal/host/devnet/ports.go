package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// Devnets take their ports in blocks of portsPerHost.
const (
	firstPort  = 10240
	portBlocks = (32768 - firstPort) / portsPerHost
	loopback   = "127.0.0.1"
	// lingerFor is just past the minute for which the kernel keeps the port of a connection that has ended.
	lingerFor = 65 * time.Second
)

func localAddress(port uint16) string {
	return net.JoinHostPort(loopback, strconv.Itoa(int(port)))
}

// isExposed reports whether the kernel may give a port of a block to an outbound connection, or to a
// listener that names no port.
func isExposed(base uint16) bool {
	low, high := outboundPorts()
	return int(base) <= high && int(base)+portsPerHost > low
}

// A Reservation keeps others off blocks of ports, those of ledgers yet to launch included. It is made
// of sockets, which the kernel frees however this process ends. A UDP socket on a block's first port
// keeps other devnets off, and in an exposed block a TCP socket on each port keeps the kernel off.
type Reservation []io.Closer

// take reserves a block. It passes over a port that is busy and not needed.
func (r *Reservation) take(base uint16, isNeeded func(port uint16) bool) error {
	marker, err := net.ListenPacket("udp", localAddress(base))
	if err != nil {
		return fmt.Errorf("%w: %w", errOtherDevnet, err)
	}
	block, exposed := Reservation{marker}, isExposed(base)
	for port := base; port < base+portsPerHost; port++ {
		socket, err := bindOnly(port)
		switch {
		case err == nil && exposed:
			block = append(block, socket)
		case err == nil:
			_ = socket.Close() // It only showed that the port is free.
		case isNeeded(port) || !errors.Is(err, syscall.EADDRINUSE):
			block.Release()
			return err
		}
	}
	*r = append(*r, block...)
	return nil
}

// errOtherDevnet means that waiting for a block is no use.
var errOtherDevnet = errors.New("another devnet has them")

// bindOnly returns a socket that has a port and does not listen. A node can listen beside it, and
// until one does, connections are refused as on any closed port.
func bindOnly(port uint16) (io.Closer, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, fmt.Errorf("reserving port %d: %w", port, err)
	}
	socket := os.NewFile(uintptr(fd), localAddress(port))
	if err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: int(port), Addr: netip.MustParseAddr(loopback).As4()})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("port %d: %w", port, err), socket.Close())
	}
	return socket, nil
}

// Release frees the blocks.
func (r *Reservation) Release() {
	for _, socket := range *r {
		_ = socket.Close() // Nothing was ever sent on it.
	}
}

// Choose reserves a free block for each validator of a new network in a home. It prefers those that no
// stopped devnet claims, and then those that are not exposed, which stay free while this one is stopped.
func (r *Reservation) Choose(h home.Home, count int) ([]Host, error) {
	var sheltered, exposed, lastResort []uint16
	start := rand.N(portBlocks)
	for i := range portBlocks {
		switch base := uint16(firstPort + (start+i)%portBlocks*portsPerHost); {
		case claimed(base):
			lastResort = append(lastResort, base)
		case isExposed(base):
			exposed = append(exposed, base)
		default:
			sheltered = append(sheltered, base)
		}
	}
	var hosts []Host
	for _, base := range slices.Concat(sheltered, exposed, lastResort) {
		if err := r.take(base, func(uint16) bool { return true }); errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("the ports of %d validators cannot be reserved (%w); raise `ulimit -n`, or use fewer validators", count, err)
		}
		claim(h, base)
		if hosts = append(hosts, hostAt(loopback, base)); len(hosts) == count {
			return hosts, nil
		}
	}
	return nil, fmt.Errorf("%d validators need %d ports each from %d to 32767, and there are enough for %d; stop other devnets, or use fewer validators",
		count, portsPerHost, firstPort, len(hosts))
}

// retake reserves the blocks that a devnet had. It cannot move, since the provider has its addresses.
// While it was stopped, an outbound connection may have been given the port of one of its ledgers, and
// retake waits for that to end.
func (r *Reservation) retake(ctx context.Context, hosts []Host, ledgers []*chain.Genesis, waiting func(cause error)) error {
	giveUp := time.Now().Add(lingerFor)
	for _, host := range hosts {
		isNeeded := func(port uint16) bool {
			return slices.ContainsFunc(ledgers, func(genesis *chain.Genesis) bool {
				return uint16(genesis.Slot) == (port-host.Peer.Port)%chain.MaxLedgers
			})
		}
		err := r.take(host.Peer.Port, isNeeded)
		lingers := func() bool {
			return isExposed(host.Peer.Port) && errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, errOtherDevnet)
		}
		if lingers() {
			waiting(err)
		}
		for lingers() && time.Now().Before(giveUp) && sleep.For(ctx, readyPoll) {
			err = r.take(host.Peer.Port, isNeeded)
		}
		if err != nil {
			return fmt.Errorf("this devnet's ports are in use (%w); stop the program or devnet that has them", err)
		}
	}
	return nil
}

// A claim is a link from a block to a folder in the devnet that chose it. While that exists, new
// devnets prefer other blocks, so that it can start again. It is a courtesy, and failing costs only that.
func claimPath(base uint16) string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("harbor-ports-%d", os.Getuid()), strconv.Itoa(int(base)))
}

func claim(h home.Home, base uint16) {
	mark := h.Path("devnet", "ports", strconv.Itoa(int(base)))
	_ = os.MkdirAll(mark, 0o700)
	_ = os.Mkdir(filepath.Dir(claimPath(base)), 0o700)
	_ = os.Remove(claimPath(base))
	_ = os.Symlink(mark, claimPath(base))
}

func claimed(base uint16) bool {
	_, err := os.Stat(claimPath(base))
	return err == nil
}
