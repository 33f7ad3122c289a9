package peer

import (
	"bytes"
	"encoding/hex"
	"strings"

	"harbor/chain"
)

// A tag is the start of an ID or of a key.
type tag [8]byte

func tagOf[T ~[32]byte](full T) tag { return tag(full[:len(tag{})]) }

// A knock is what a dialler says of itself in the TLS server name, before any costly work. Nothing
// proves it, so it serves only to avoid a second handshake between two processes: it can get the
// knocker's own connection turned away, or delay one dial briefly.
type knock struct {
	process, key tag
	// insists asks for a handshake even if it looks needless.
	insists bool
}

const (
	suffixInsists = ".insists"
	suffixYields  = ".yields"
)

func (k knock) serverName() string {
	suffix := suffixYields
	if k.insists {
		suffix = suffixInsists
	}
	return hex.EncodeToString(k.process[:]) + hex.EncodeToString(k.key[:]) + suffix
}

// parseKnock takes a name that is no knock for that of an unknown dialler who insists.
func parseKnock(serverName string) knock {
	digits, _, _ := strings.Cut(serverName, ".")
	tags, err := hex.DecodeString(digits)
	if err != nil || len(tags) != 2*len(tag{}) {
		return knock{insists: true}
	}
	return knock{process: tag(tags), key: tag(tags[len(tag{}):]), insists: serverName != digits+suffixYields}
}

// dialsFirst reports whether ours is the side that dials without waiting. It is true for exactly one
// of two different keys, and for about half of any key's peers, which spreads the work evenly.
func dialsFirst(ours, theirs tag) bool {
	flipped := (ours[len(ours)-1]^theirs[len(theirs)-1])&1 == 1
	return (bytes.Compare(ours[:], theirs[:]) < 0) != flipped
}

// keyTag is the tag that a process knocks with, or zero if it has no key.
func keyTag(keys []chain.PublicKey) tag {
	if len(keys) == 0 {
		return tag{}
	}
	return tagOf(keys[0])
}
