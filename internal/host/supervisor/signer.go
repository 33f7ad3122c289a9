package supervisor

import (
	"fmt"
	"net"

	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/host/inquiry"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/node"
	"harbor/internal/signer"
	"harbor/internal/signer/signerconn"
	"harbor/light"
)

// openSigner opens a ledger's signer in this process. It trusts the home and the provider, and never the ledger's node.
func (s Site) openSigner(genesis *chain.Genesis, own *Config, isRetired func() bool) (*signed.Signer, error) {
	keys, err := signingkeys.Read(s.Home)
	if err != nil {
		return nil, err
	}
	log := s.Log.With("ledger", genesis.Name)
	opened, err := own.Signed(s.Home, genesis).Open(signer.Config{
		Keys: keys, Retired: isRetired, Checkpoint: s.consentedCheckpoint, Liable: inquiry.Liable(s.Home, log),
	})
	if err != nil {
		return nil, err
	}
	switch status, folder := opened.Status(), signed.Folder(s.Home, genesis.Ledger); {
	case status.Copied:
		log.Warn("the record of what this validator has signed is a copy, so it signs only once the other validators have answered; "+
			"if you moved this home while it was stopped, `harbor validator moved` ends the wait", "folder", folder)
	case status.Lost:
		log.Warn("the record of what this validator has signed is lost or incomplete, so it signs only once the other validators have answered", "folder", folder)
	}
	return opened, nil
}

func (s Site) consentedCheckpoint() *light.Checkpoint {
	checkpoint, _ := s.checkpoint()
	if consent, _ := readConsent(s.Home); checkpoint != nil { // Nodes log any damage.
		consent.renew(checkpoint)
	}
	return checkpoint
}

// A signerService answers one run of a ledger's node.
type signerService struct {
	serve func(net.Conn) error
	// close frees the record, or the shift, for the next run.
	close func() error
	// otherHost names the host that is on shift in this one's place, if any.
	otherHost func() string
}

func (l *ledger) signerService(site Site, config *Config, guard *signingkeys.Guard) (*signerService, error) {
	if config.Signer != "" {
		guard.Release(l.keys)
		return l.remoteService(site.Home, &config.Placement)
	}
	guard.Note(l.keys)
	opened, err := site.openSigner(l.genesis, config, func() bool { return l.retired.Load() != nil })
	if err != nil {
		return nil, err
	}
	return &signerService{
		serve: func(conn net.Conn) error { return signerconn.Serve(conn, opened) }, close: opened.Close, otherHost: func() string { return "" },
	}, nil
}

// connectToSigner is the node's end of a signerService.
func connectToSigner(config *node.Config, first *order) error {
	conn, err := child.Service()
	if err != nil {
		return fmt.Errorf("the signer cannot be reached: %w", err)
	}
	if client := signerconn.NewClient(conn); first.Config.Signer != "" {
		config.OpenSigner, config.Shared = nil, client
	} else {
		config.OpenSigner = func(func() bool) (node.Signer, error) { return client, nil }
	}
	return nil
}

// Signed says where to find what the validator has signed on a ledger.
func (c *Config) Signed(h home.Home, genesis *chain.Genesis) signed.Ledger {
	providers := c.Node(h, &chain.Genesis{Name: chain.ProviderName})
	return signed.Ledger{Home: h, Genesis: genesis, Data: c.Node(h, genesis).Dir, ProviderData: providers.Dir}
}

// checkSigner refuses a program whose nodes could not use this supervisor's signer.
func (p program) checkSigner() error { return p.checkSignerOf(Build{Signer: signerconn.Version}) }

func (p program) checkSignerOf(supervisor Build) error {
	if p.Signer != supervisor.Signer {
		return fmt.Errorf("%s was built with another release of Harbor (%s), so its nodes cannot use the supervisor's signer; "+
			"install one that is built with the supervisor's release", p.path, p.Version)
	}
	return nil
}
