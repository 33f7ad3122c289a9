package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harbor/internal/host/home"
)

// Devnets take their ports in blocks of portsPerHost, from below the ranges that Linux and macOS
// use for outbound links, so that no link can take a port while its node restarts.
const (
	firstPort  = 10240
	portBlocks = (32768 - firstPort) / portsPerHost
	loopback   = "127.0.0.1"
)

// A Reservation keeps other devnets off blocks of ports, those of ledgers yet to launch included.
// It is a UDP socket on each block's first port, which the kernel frees however this process ends.
type Reservation []io.Closer

func (r *Reservation) take(base uint16) error {
	marker, err := net.ListenPacket("udp", net.JoinHostPort(loopback, strconv.Itoa(int(base))))
	if err != nil {
		return err
	}
	for port := range portsPerHost {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(int(base)+port)))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return errors.Join(err, marker.Close())
		}
	}
	*r = append(*r, marker)
	return nil
}

// Release frees the blocks.
func (r *Reservation) Release() {
	for _, marker := range *r {
		_ = marker.Close() // Nothing was ever sent on it.
	}
}

// Choose reserves a free block for each validator of a new network in a home.
func (r *Reservation) Choose(h home.Home, count int) ([]Host, error) {
	var bases, lastResort []uint16
	start := rand.N(portBlocks)
	for i := range portBlocks {
		if base := uint16(firstPort + (start+i)%portBlocks*portsPerHost); claimed(base) {
			lastResort = append(lastResort, base)
		} else {
			bases = append(bases, base)
		}
	}
	var hosts []Host
	for _, base := range slices.Concat(bases, lastResort) {
		if r.take(base) != nil {
			continue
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
func (r *Reservation) retake(hosts []Host) error {
	for _, host := range hosts {
		if err := r.take(host.Peer.Port); err != nil {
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
