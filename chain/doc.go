// Package chain defines what every node and client agrees on: transactions, blocks, votes,
// certificates, validator sets, the packets between ledgers, and evidence. It holds formats and
// the checks that need no state. Package codec gives each type its bytes.
package chain

// FormatVersion is the version of headers, transactions and peer handshakes.
const FormatVersion = 1
