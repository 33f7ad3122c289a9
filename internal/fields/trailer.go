package fields

import "harbor/chain"

// A Trailer says where the fields lie that follow the operations of a transaction of chain.SchemeAccount.
type Trailer struct {
	// Payer is its address, or empty.
	Payer Span

	seals [MostSeals]Seal
	count int
}

// MostSeals is how many a transaction can have, the payer's included.
const MostSeals = len(chain.Seals{}) * chain.MaxKeys

// A Seal is where a chain.Seal lies. Authenticator and Client are empty unless it is a passkey's.
type Seal struct{ Key, Signature, Authenticator, Client Span }

// Seals is valid until the next Read.
func (t *Trailer) Seals() []Seal { return t.seals[:t.count] }

// Read reports false unless well-formed seals follow a body whose last operation ends at end.
func (t *Trailer) Read(tx []byte, end int) bool {
	body := chain.TxBodyOf(tx)
	if t.Payer, t.count = (Span{}), 0; len(body) < end {
		return false
	}
	in := Cursor{Data: tx, At: end}
	if end < len(body) {
		t.Payer = in.span(in.Below(2) * len(chain.Address{}))
	}
	if in.At > len(body) {
		return false
	}
	in.At = len(body)
	for range len(chain.Seals{}) {
		for range in.Below(chain.MaxKeys + 1) {
			t.seals[t.count] = in.seal()
			t.count++
		}
	}
	return !in.Failed()
}

func (c *Cursor) seal() (s Seal) {
	s.Key = c.span(c.Count())
	s.Signature = c.span(len(chain.Signature{}))
	if c.Below(2) == 1 {
		s.Authenticator = c.span(c.Count())
		s.Client = c.span(c.Count())
	}
	return s
}
