package compact

import (
	"harbor/chain"
	"harbor/internal/fields"
)

// A layout says where a transaction's fields lie, which its bytes give away without the application.
type layout struct {
	fields.Layout
	trailer fields.Trailer
	// isSealed means chain.SchemeAccount, whose sender is an address.
	isSealed bool
	// stretches are the first count of these. They end where a plain transaction's signature starts, and where a sealed one ends.
	stretches [mostSealedStretches]stretch
	count     int
}

// A stretch is a text that is likely to recur, and then from start to end a value that is not.
type stretch struct {
	start, end int
	// named is the size of an address or a key that the value may hold, or 0.
	named int
}

// read reports false unless the bytes are a transaction with one signature after its operations, or with seals.
func (l *layout) read(tx []byte) bool {
	if len(tx) > chain.MaxTxBytes || !l.Read(tx) {
		return false
	}
	if l.count = 0; l.After.End > l.After.Start {
		l.add(l.After.Start, l.After.End, 0)
	}
	for _, operation := range l.Operations() {
		l.add(operation.Body.Start, operation.Body.End, addressBytes)
	}
	if l.isSealed = chain.Scheme(tx[l.Key.Start-1]) == chain.SchemeAccount; l.isSealed {
		return l.readTrailer(tx)
	}
	return len(tx)-l.End == signatureBytes
}

// Of what a passkey signs, only a counter and the challenge differ each time. WebAuthn fixes where they lie.
const (
	counterAt      = 33
	challengeAt    = len(`{"type":"webauthn.get","challenge":"`)
	challengeBytes = 43
)

func (l *layout) readTrailer(tx []byte) bool {
	if [len(padding)]byte(tx[l.Key.Start+addressBytes:]) != padding || !l.trailer.Read(tx, l.End) {
		return false
	}
	if payer := l.trailer.Payer; payer.End > payer.Start {
		l.add(payer.Start, payer.End, addressBytes)
	}
	for _, seal := range l.trailer.Seals() {
		size := seal.Key.End - seal.Key.Start
		if size != keyBytes && size != p256KeyBytes {
			return false
		}
		l.add(seal.Key.Start, seal.Signature.End, size)
		if counter, challenge := seal.Authenticator.Start+counterAt, seal.Client.Start+challengeAt; counter <= seal.Authenticator.End && challenge+challengeBytes <= seal.Client.End {
			l.add(counter, seal.Authenticator.End, 0)
			l.add(challenge, challenge+challengeBytes, 0)
		}
	}
	l.add(len(tx), len(tx), 0)
	return true
}

func (l *layout) add(start, end, named int) {
	l.stretches[l.count] = stretch{start, end, named}
	l.count++
}

// places yields where what is named may start. Only the application knows an operation's fields, so
// for an address this is a guess: the first field or the last. The receiver does not depend on it.
func (s stretch) places(yield func(int) bool) {
	if last := s.end - s.named; s.named > 0 && last >= s.start && yield(s.start) && s.named == addressBytes && last > s.start {
		yield(last)
	}
}
