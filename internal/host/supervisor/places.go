package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
)

// checkPlaces tries the data folder and the ports that are new to some nodes. present has each one's configuration, by its slot.
func (c *Config) checkPlaces(h home.Home, present map[uint8]*Config) error {
	ownPorts := map[uint16]bool{}
	for slot, old := range present {
		ownPorts[old.peerListen().Port+uint16(slot)], ownPorts[old.apiListen().Port+uint16(slot)] = true, true
	}
	for slot, old := range present {
		if folder := c.dataFolder(h); folder != old.dataFolder(h) {
			if err := tryFolder(folder); err != nil {
				return fmt.Errorf("the nodes could not write to the data folder %s (%w); mend that, or %s", folder, err, ConfigPath(h))
			}
		}
		for next, was := range map[Endpoint]Endpoint{c.peerListen(): old.peerListen(), c.apiListen(): old.apiListen()} {
			if next == was {
				continue
			}
			port := next.Port + uint16(slot)
			if ownPorts[port] {
				port = 0 // The restart will free it, so only the host is in question.
			}
			if err := tryPort(next.Host, port); err != nil {
				return fmt.Errorf("a node could not open its new address (%w); free that, or choose another", err)
			}
		}
	}
	return nil
}

// tryFolder makes no folder, since the operator may be about to move one there.
func tryFolder(path string) error {
	trial, err := disk.Nameless(path)
	if errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return tryFolder(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	return trial.Close()
}

func tryPort(host string, port uint16) error {
	trial, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(int(port))))
	if err != nil {
		return err
	}
	return trial.Close()
}

// places returns the configuration of each node that has its slot's ports on this host.
func (f *fleet) places() map[uint8]*Config {
	present := map[uint8]*Config{}
	for _, l := range f.all() {
		if !l.isElsewhere() && !l.isLodger() {
			present[l.genesis.Slot] = f.setups.of(l).config
		}
	}
	return present
}

// CheckMove tries the addresses of a configuration that is not yet written, so that none is published in vain.
func (c Control) CheckMove(ctx context.Context, next *Config) error {
	nodes, _ := c.Nodes(ctx) // Nodes that do not run cannot be harmed.
	present := map[uint8]*Config{}
	for _, node := range nodes {
		genesis, err := c.Home.Genesis(node.LedgerID)
		if err != nil || node.Elsewhere {
			continue
		}
		base := func(address string) Endpoint {
			host, digits, _ := net.SplitHostPort(strings.TrimPrefix(address, "http://"))
			port, _ := strconv.ParseUint(digits, 10, 16)
			return Endpoint{host, uint16(port) - uint16(genesis.Slot)}
		}
		// Of the ledgers that have had a slot, the last has its ports.
		present[genesis.Slot] = &Config{Data: next.Data, PeerListen: next.PeerListen, Address: base(node.Peer), APIListen: base(node.API)}
	}
	return next.checkPlaces(c.Home, present)
}
