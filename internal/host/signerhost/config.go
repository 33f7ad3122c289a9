package signerhost

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

// DefaultListen is the signer's port, on every interface.
const DefaultListen = ":26900"

// A Config is the file signer.toml.
type Config struct {
	Listen  string          `toml:"listen" comment:"Where the validator's hosts reach this signer."`
	Metrics string          `toml:"metrics" comment:"Where Prometheus reads /metrics, without TLS. Empty for nowhere."`
	Hosts   map[string]Host `toml:"hosts" comment:"The hosts that it serves. A running signer takes up a change here within a second."`
}

// A Host is one that the operator has allowed.
type Host struct {
	ID      chain.PublicKey `toml:"id" json:"id"`
	Ledgers []string        `toml:"ledgers,omitempty" json:"ledgers,omitempty" comment:"Names or ids. Leave this out to allow every ledger."`
}

// ErrNoSigner means that a home has no signer's configuration.
var ErrNoSigner = errors.New("has no signer; make one with `harbor signer init`, or pass --home")

// ConfigPath returns the path of a home's configuration.
func ConfigPath(h home.Home) string { return h.Path("signer.toml") }

// LoadConfig reads and checks a home's configuration.
func LoadConfig(h home.Home) (*Config, error) {
	config := &Config{Listen: DefaultListen, Hosts: map[string]Host{}}
	err := home.ReadTOML(ConfigPath(h), config)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the home %s %w", h, ErrNoSigner)
	}
	return config, err
}

// Check refuses a configuration under which the signer could not run.
func (c *Config) Check() error {
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("listen %.80q is not host:port", c.Listen)
	}
	if _, _, err := net.SplitHostPort(c.Metrics); err != nil && c.Metrics != "" {
		return fmt.Errorf("metrics %.80q is not host:port", c.Metrics)
	}
	names := map[chain.PublicKey]string{}
	for name, host := range c.Hosts {
		if err := chain.CheckName(name); err != nil {
			return fmt.Errorf("a host's %w", err)
		}
		// Anyone can sign for the zero key.
		if host.ID == (chain.PublicKey{}) {
			return fmt.Errorf("the host %s has no id", name)
		}
		if other, isTaken := names[host.ID]; isTaken {
			return fmt.Errorf("the hosts %s and %s have the same id; delete identity.key on one, and run `harbor validator use-signer` there", min(name, other), max(name, other))
		}
		names[host.ID] = name
		if host.Ledgers != nil && len(host.Ledgers) == 0 {
			return fmt.Errorf("the host %s has an empty list of ledgers; delete the host to allow it none, or the list to allow it all", name)
		}
		for _, ledger := range host.Ledgers {
			if _, err := provider.ParseLedger(ledger); err != nil {
				return err
			}
		}
	}
	return nil
}

// Save checks the configuration and writes it to a home.
func (c *Config) Save(h home.Home) error { return home.WriteTOML(ConfigPath(h), c) }

// EditConfig changes a home's configuration. Commands that do so at once take turns, so that none undoes another's denial.
func EditConfig(h home.Home, edit func(*Config)) (err error) {
	folder, err := os.Open(h.Path())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	config, err := LoadConfig(h)
	if err != nil {
		return err
	}
	edit(config)
	return config.Save(h)
}

// nameOf returns nothing for a host that is not allowed.
func (c *Config) nameOf(id chain.PublicKey) string {
	for name, host := range c.Hosts {
		if host.ID == id {
			return name
		}
	}
	return ""
}

func (c *Config) allows(caller caller, ledger string, id chain.LedgerID) bool {
	host, isKnown := c.Hosts[caller.name]
	return isKnown && host.ID == caller.id && provider.IsChosen(host.Ledgers, ledger, id)
}
