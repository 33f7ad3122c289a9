package api

import (
	"slices"

	"harbor/api/harborv1"
	"harbor/chain"
)

const signatureBytes = len(chain.Signature{})

// CertifiedHeader makes the message for a header and its certificate.
func CertifiedHeader(c *chain.CertifiedHeader) *harborv1.CertifiedHeader {
	h := &c.Header
	return &harborv1.CertifiedHeader{
		Header: &harborv1.Header{
			Version: uint32(h.Version), Network: h.Network.String(), LedgerId: uint32(h.Ledger),
			Height: h.Height, TimeMs: uint64(h.Time), Parent: h.Parent.String(), Leader: h.Leader,
			Body: h.Body.String(), TxCount: h.TxCount, Results: h.Results.String(), State: h.State.String(),
			Signers: h.Signers.String(), ProviderHeight: h.ProviderHeight,
			NextSigners: h.NextSigners.String(), NextProviderHeight: h.NextProviderHeight,
			MaturedThrough: h.MaturedThrough, Log: LogEnd(h.Log),
		},
		Certificate: Certificate(&c.Certificate),
	}
}

// ParseCertifiedHeader reads a header and its certificate.
func ParseCertifiedHeader(m *harborv1.CertifiedHeader) (*chain.CertifiedHeader, error) {
	var f fields
	h := m.GetHeader()
	c := &chain.CertifiedHeader{
		Header: chain.Header{
			Version: f.byte("version", h.GetVersion()),
			Domain:  chain.Domain{Network: f.hash("network", h.GetNetwork()), Ledger: chain.LedgerID(h.GetLedgerId())},
			Height:  h.GetHeight(), Time: chain.Time(h.GetTimeMs()),
			Parent: f.hash("parent", h.GetParent()), Leader: f.text("leader", h.GetLeader(), 32),
			Body: f.hash("body", h.GetBody()), TxCount: h.GetTxCount(),
			Results: f.hash("results", h.GetResults()), State: f.hash("state", h.GetState()),
			Signers: f.hash("signers", h.GetSigners()), ProviderHeight: h.GetProviderHeight(),
			NextSigners: f.hash("next_signers", h.GetNextSigners()), NextProviderHeight: h.GetNextProviderHeight(),
			MaturedThrough: h.GetMaturedThrough(), Log: f.logEnd("log", h.GetLog()),
		},
		Certificate: f.certificate(m.GetCertificate()),
	}
	if f.err != nil {
		return nil, f.err
	}
	return c, nil
}

// Certificate makes the message for a commit certificate, the only kind that the API shows.
func Certificate(c *chain.Certificate) *harborv1.Certificate {
	signatures := make([]byte, 0, len(c.Signatures)*signatureBytes)
	for i := range c.Signatures {
		signatures = append(signatures, c.Signatures[i][:]...)
	}
	return &harborv1.Certificate{
		Height: c.Height, Round: c.Round, Block: c.Block.String(), Signers: c.Signers, Signatures: signatures,
	}
}

func (f *fields) certificate(m *harborv1.Certificate) chain.Certificate {
	c := chain.Certificate{
		Statement: chain.Statement{
			Kind:     chain.KindCommit,
			Position: chain.Position{Height: m.GetHeight(), Round: m.GetRound()},
			Block:    f.hash("block", m.GetBlock()),
		},
		Signers:    slices.Clone(m.GetSigners()[:f.items("signers", m.GetSigners(), 1, chain.MaxValidators/8)]),
		Signatures: make([]chain.Signature, f.items("signatures", m.GetSignatures(), signatureBytes, chain.MaxValidators)),
	}
	for i := range c.Signatures {
		c.Signatures[i] = chain.Signature(m.GetSignatures()[i*signatureBytes:])
	}
	return c
}
