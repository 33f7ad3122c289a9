package supervisor

import (
	"context"
	"errors"
	"net"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/signer/shift"
	"harbor/internal/signer/signerconn"
)

// A Placement is a host's part in a validator that has a remote signer, and so may have several hosts.
type Placement struct {
	Signer  remotesigner.Address `toml:"signer,omitempty" comment:"The remote signer, as ID@host:port."`
	Standby bool                 `toml:"standby,omitempty" comment:"Sign on a ledger only while no other host can."`
	Only    []string             `toml:"only,omitempty" comment:"The only ledgers that this host signs on, by name or id."`
	Except  []string             `toml:"except,omitempty" comment:"The ledgers that it leaves to other hosts."`
}

func (p *Placement) check() error {
	if p.Signer == "" {
		if p.Standby || len(p.Only)+len(p.Except) > 0 {
			return errors.New("standby, only and except are for hosts that share a remote signer, since two signers with one key would double-sign; see `harbor signer init --help`")
		}
		return nil
	}
	if len(p.Only) > 0 && len(p.Except) > 0 {
		return errors.New("only and except cannot both be set")
	}
	for _, ledger := range slices.Concat(p.Only, p.Except) {
		if _, err := provider.ParseLedger(ledger); err != nil {
			return err
		}
	}
	_, _, err := p.Signer.Split()
	return err
}

func (p *Placement) signsOn(genesis *chain.Genesis) bool {
	return provider.IsChosen(p.Only, genesis.Name, genesis.Ledger) && (len(p.Except) == 0 || !provider.IsChosen(p.Except, genesis.Name, genesis.Ledger))
}

// leavesOut reports whether the host runs no node of a ledger. Every host follows the provider, for its relay and to learn of launches.
func (p *Placement) leavesOut(genesis *chain.Genesis) bool {
	return genesis.Ledger != chain.ProviderID && !p.signsOn(genesis)
}

// checkKeys fails if the host could start no signer, or could call none.
func (p *Placement) checkKeys(h home.Home) (err error) {
	if p.Signer == "" {
		_, err = signingkeys.Read(h)
	} else {
		_, err = remotesigner.NewClient(h, p.Signer)
	}
	return err
}

// askSigner returns nil and no error if there is no remote signer.
func (p *Placement) askSigner(ctx context.Context, h home.Home) (*remotesigner.Status, error) {
	if p.Signer == "" {
		return nil, nil
	}
	client, err := remotesigner.NewClient(h, p.Signer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	return client.Status(ctx)
}

// remoteService passes a node's calls on. Only the supervisor has the host's identity, so a node can reach no other ledger's signer.
func (l *ledger) remoteService(h home.Home, placement *Placement) (*signerService, error) {
	client, err := remotesigner.NewClient(h, placement.Signer)
	if err = errors.Join(err, signed.Supersede(h, l.genesis.Ledger)); err != nil {
		return nil, err
	}
	var line nodeLine = neverOnShift{}
	if placement.signsOn(l.genesis) {
		line = client.Line(remotesigner.Offer{Domain: l.genesis.Domain, Standby: placement.Standby})
	}
	return &signerService{
		serve:     func(conn net.Conn) error { return signerconn.ServeShifts(conn, line) },
		close:     func() error { line.Close(); return nil },
		otherHost: func() string { return line.Last().Other },
	}, nil
}

type nodeLine interface {
	shift.Line
	Last() shift.Answer
	Close()
}

// neverOnShift is the line of a provider's node that only follows.
type neverOnShift struct{}

func (n neverOnShift) Call(*shift.Call) (*shift.Answer, error) { return new(n.Last()), nil }
func (neverOnShift) Last() shift.Answer                        { return shift.Answer{Other: "another host"} }
func (neverOnShift) Close()                                    {}

// OnShift returns the host that signs on the node's ledger, by the remote signer's word, or nil.
func (n *Node) OnShift() *shift.Host { return remotesigner.Ledger{Hosts: n.Hosts}.OnShift() }

// isCovered reports whether some host is on shift, and at work.
func (n *Node) isCovered() bool { return n.OnShift() != nil && n.OnShift().Beat.InTouch }

// attending returns the report by which to count missed blocks. None are missed while another host is at work.
func (n *Node) attending(genesis *chain.Genesis) *Report {
	if !n.isCovered() || n.Report != nil && n.Report.CaughtUp && !n.Report.Stalled {
		return n.Report
	}
	covered := unheard(genesis)
	covered.CaughtUp, covered.InSet = true, n.OnShift().Beat.Signing
	return covered
}

// Applied returns the provider height up to which the ledger is seen to have applied updates, or 0.
func (n *Node) Applied() (height uint64) {
	if n.Report != nil {
		return n.Report.ProviderHeight
	}
	for _, host := range n.Hosts {
		height = max(height, host.Beat.ProviderHeight)
	}
	return height
}
