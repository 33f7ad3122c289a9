package chain

import (
	"fmt"
	"strings"
)

// keyLikeDigits is more than an Ethereum address has, and leaves room for a slip in copying a key's 64.
const keyLikeDigits = 48

// Quote returns the start of a refused text, for an error. It holds back what may be a private key, since errors end up in logs.
func Quote(text string, most int) string {
	for digits := range strings.FieldsFuncSeq(text, func(r rune) bool { return !strings.ContainsRune("0123456789abcdefABCDEF", r) }) {
		if len(digits) >= keyLikeDigits {
			return "(a text that looks like a key)"
		}
	}
	return fmt.Sprintf("%.*q", most, text)
}
