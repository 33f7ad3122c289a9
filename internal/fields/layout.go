package fields

import "harbor/chain"

// A Span is where some bytes of a transaction lie.
type Span struct{ Start, End int }

// In returns those bytes.
func (s Span) In(tx []byte) []byte { return tx[s.Start:s.End] }

// A Layout says where the fields of an encoded chain.TxBody lie. It is the only code besides that type which reads their order.
type Layout struct {
	// Key follows the version, the ledger and the signer's scheme.
	Key   Span
	Guard chain.Guard
	// Terms is the fee, the transaction that must come first, and the memo. After is the second's id, or empty.
	Terms, After Span
	// End is where the last operation ends. Any payer and proposal follow, and then the signatures: see Trailer.
	End int

	operations [chain.MaxOperations]Operation
	count      int
}

// An Operation is where a chain.Operation lies.
type Operation struct{ Kind, Body Span }

// Operations is valid until the next Read.
func (l *Layout) Operations() []Operation { return l.operations[:l.count] }

// Read reports false for bytes that do not begin with a transaction's body.
func (l *Layout) Read(tx []byte) bool {
	in := Cursor{Data: tx}
	in.Number()
	in.Number()
	in.Number()
	l.Key = in.span(len(chain.PublicKey{}))
	l.Guard = in.Guard()
	l.Terms.Start = in.At
	in.Number()
	l.After = in.span(in.Below(2) * len(chain.TxID{}))
	in.Bytes()
	l.Terms.End = in.At
	l.count = in.Below(chain.MaxOperations + 1)
	for i := range l.count {
		l.operations[i].Kind = in.span(in.Count())
		l.operations[i].Body = in.span(in.Count())
	}
	l.End = in.At
	return l.count > 0 && !in.Failed()
}

func (c *Cursor) span(size int) Span {
	start := c.At
	c.Take(size)
	return Span{start, c.At}
}
