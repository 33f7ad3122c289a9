package app

import (
	"encoding/json"

	"harbor/chain"
	"harbor/codec"
)

// Every call of a module starts from the memory that its start left. So a cache that is not filled by then is
// filled again, and paid for, in each call.

// assertionMisses is enough to fill the cache of a type assertion, which Go updates once in about a thousand misses.
const assertionMisses = 8192

func (s *step[T]) warm() {
	warmJSON[T]()
	for range assertionMisses {
		asChecker(&s.arguments)
		asRuled(&s.arguments)
	}
}

func (*Query[Request, Answer]) warm() {
	warmJSON[Request]()
	warmJSON[Answer]()
}

func warmJSON[T any]() {
	// A builder's marshaler need not expect the zero value.
	defer recoverInto(new(error))
	var zero T
	text, _ := json.Marshal(zero)
	_, _ = decodeJSON[T](text)
}

func warmCommon() {
	codec.Check[chain.Transfer]()
	codec.Check[Port]()
	codec.Check[Movement]()
	FailureCode(ErrInvalid.Because("%d %v %q", 1, chain.Address{}, ""))
}
