// Package light decides what to believe about a ledger without running it: headers, update packets
// and evidence. Consumers, the provider, sync and clients all use this one copy.
//
// There is one rule. A header is believed when its certificate is a quorum of the set that it
// names, and those signers hold over a third of a set that is already trusted. While under a third
// of the trusted set is faulty, one of the signers is then honest, and an honest validator commits
// only to a header that it has checked. The same keys sign every ledger of a network, so one
// trusted set serves for all of them.
//
// A set deserves trust only while its stake is liable, which means that it can still be slashed.
// Trust therefore moves forward from a checkpoint, and back only as far as the provider's horizon.
// An older header is believed by its Link to one that is, whoever signed it. Keeping the checkpoint
// and the horizon fresh is the caller's job: nothing here reads a clock.
package light
