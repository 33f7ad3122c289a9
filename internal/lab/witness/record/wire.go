package record

import "harbor/chain"

// The statuses of a transaction that are final.
const (
	Succeeded = "succeeded"
	Failed    = "failed"
	Expired   = "expired"
)

// IsFinal reports whether a transaction's status may never change.
func IsFinal(status string) bool { return status == Succeeded || status == Failed || status == Expired }

// A Request holds the fields of all the calls that the witness makes, each of which sets its own.
type Request struct {
	Transactions [][]byte   `json:"transactions,omitempty"`
	ID           chain.TxID `json:"id,omitzero"`
	WaitMS       uint32     `json:"wait_ms,omitempty"`
	Height       uint64     `json:"height,omitempty"`
	FromHeight   uint64     `json:"from_height,omitempty"`
	WithBody     bool       `json:"with_body,omitempty"`
	WithResults  bool       `json:"with_results,omitempty"`
	Name         string     `json:"name,omitempty"`
	RequestJSON  string     `json:"request_json,omitempty"`
	MinHeight    uint64     `json:"min_height,omitempty"`
	After        *Cursor    `json:"after,omitempty"`
	Account      string     `json:"account,omitempty"`
}

// An Answer holds the fields of all their answers, written from the schema.
type Answer struct {
	Height uint64 `json:"height,string"`
	Time   uint64 `json:"time_ms,string"`

	Block      *Certified  `json:"block"`
	Blocks     []Block     `json:"blocks"`
	Validators []Validator `json:"validators"`

	Status   string  `json:"status"`
	Result   *Proven `json:"result"`
	Receipts []struct {
		Block   Certified `json:"block"`
		Results []Proven  `json:"results"`
	} `json:"receipts"`
	Accepted []chain.TxID `json:"accepted"`
	Expired  []chain.TxID `json:"expired"`
	Refusals []Refusal    `json:"refusals"`

	AnswerJSON string `json:"answer_json"`
	Failure    string `json:"failure"`

	Node struct {
		CaughtUp bool `json:"caught_up"`
	} `json:"node"`
}

// A Refusal is why a node did not take a transaction.
type Refusal struct {
	Code string `json:"code"`
}

// Certified is a header with its certificate.
type Certified struct {
	Header struct {
		Version            uint8          `json:"version"`
		Network            chain.Hash     `json:"network"`
		Ledger             chain.LedgerID `json:"ledger_id"`
		Height             uint64         `json:"height,string"`
		Time               uint64         `json:"time_ms,string"`
		Parent             chain.Hash     `json:"parent"`
		Leader             string         `json:"leader"`
		Body               chain.Hash     `json:"body"`
		TxCount            uint32         `json:"tx_count"`
		Results            chain.Hash     `json:"results"`
		State              chain.Hash     `json:"state"`
		Signers            chain.Hash     `json:"signers"`
		ProviderHeight     uint64         `json:"provider_height,string"`
		NextSigners        chain.Hash     `json:"next_signers"`
		NextProviderHeight uint64         `json:"next_provider_height,string"`
		MaturedThrough     uint64         `json:"matured_through,string"`
		Log                struct {
			Length uint64     `json:"length,string"`
			Hash   chain.Hash `json:"hash"`
		} `json:"log"`
	} `json:"header"`
	Certificate struct {
		Height     uint64     `json:"height,string"`
		Round      uint32     `json:"round"`
		Block      chain.Hash `json:"block"`
		Signers    []byte     `json:"signers"`
		Signatures []byte     `json:"signatures"`
	} `json:"certificate"`
}

// Canonical returns the form that is hashed and signed.
func (c *Certified) Canonical() chain.CertifiedHeader {
	h, seal := &c.Header, &c.Certificate
	certificate := chain.Certificate{Signers: seal.Signers}
	certificate.Kind, certificate.Block = chain.KindCommit, seal.Block
	certificate.Position = chain.Position{Height: seal.Height, Round: seal.Round}
	const size = len(chain.Signature{})
	for rest := seal.Signatures; len(rest) >= size; rest = rest[size:] {
		certificate.Signatures = append(certificate.Signatures, chain.Signature(rest))
	}
	return chain.CertifiedHeader{Certificate: certificate, Header: chain.Header{
		Version: h.Version, Domain: chain.Domain{Network: h.Network, Ledger: h.Ledger},
		Height: h.Height, Time: chain.Time(h.Time), Parent: h.Parent, Leader: h.Leader,
		Body: h.Body, TxCount: h.TxCount, Results: h.Results, State: h.State,
		Signers: h.Signers, ProviderHeight: h.ProviderHeight,
		NextSigners: h.NextSigners, NextProviderHeight: h.NextProviderHeight,
		MaturedThrough: h.MaturedThrough, Log: chain.LogEnd(h.Log),
	}}
}

// A Block is one of a page of GetBlocks.
type Block struct {
	Block   Certified   `json:"block"`
	Body    []byte      `json:"body"`
	Results [][]byte    `json:"results"`
	Signers []Validator `json:"signers"`
}

// A Validator converts to a chain.Validator.
type Validator struct {
	Name     string          `json:"name"`
	Power    uint64          `json:"power,string"`
	Key      chain.PublicKey `json:"key"`
	Operator chain.Address   `json:"operator"`
	Address  string          `json:"address"`
}

// An Event converts to a chain.Event.
type Event struct {
	Kind    string        `json:"kind"`
	From    chain.Address `json:"from"`
	To      chain.Address `json:"to"`
	Amount  uint64        `json:"amount,string"`
	Subject string        `json:"subject"`
}

// Proven is a result with its path to a header.
type Proven struct {
	Result struct {
		ID      chain.TxID `json:"id"`
		Failure string     `json:"failure"`
		Events  []Event    `json:"events"`
	} `json:"result"`
	Index uint32 `json:"index"`
	Proof []byte `json:"proof"`
}

// A Cursor is a place in a ledger's events.
type Cursor struct {
	Height uint64 `json:"height,string"`
	Index  uint32 `json:"index"`
	// A node refuses a cursor that does not name its ledger.
	LedgerID   chain.LedgerID `json:"ledger_id,omitempty"`
	OnProvider bool           `json:"on_provider,omitempty"`
	Mark       uint32         `json:"mark,omitempty"`
}

// An EventPage is one message of StreamEvents.
type EventPage struct {
	Events []struct {
		Event Event `json:"event"`
	} `json:"events"`
	Cursor Cursor `json:"cursor"`
}

// A Question is the JSON of any query that the witness asks.
type Question struct {
	Account chain.Address `json:"account,omitzero"`
	Item    uint64        `json:"item,omitempty"`
	From    string        `json:"from,omitempty"`
}

// A Roster is the answer to the query "validators".
type Roster struct {
	Validators []struct {
		Name     string        `json:"name"`
		Stake    uint64        `json:"stake"`
		Status   string        `json:"status"`
		Operator chain.Address `json:"operator"`
		API      string        `json:"api"`
	} `json:"validators"`
	Next string `json:"next"`
}

// The arguments of the operations, in the order of their encoding.
type (
	// Payment is for "pay".
	Payment struct {
		To     chain.Address
		Amount uint64
	}
	// Minting is for "mint". The witness gives its items no attributes.
	Minting struct {
		Item       uint64
		To         chain.Address
		Attributes []struct{ Name, Value string }
	}
	// Gift is for "give".
	Gift struct {
		Item uint64
		To   chain.Address
	}
	// Offer is for "sell" and "buy".
	Offer struct{ Item, Price uint64 }
	// StakeChange is for "delegate" and "undelegate".
	StakeChange struct {
		Validator string
		Amount    uint64
	}
	// Registration is for "register".
	Registration struct {
		Name         string
		Key          chain.PublicKey
		Proof        chain.Signature
		Address, API string
		Stake        uint64
	}
	// Departure is for "leave".
	Departure struct{ Validator string }
	// Redelegation is for "redelegate".
	Redelegation struct {
		Validator, To string
		Amount        uint64
	}
)
