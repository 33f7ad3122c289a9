// Package api converts between the API's messages and the types of package chain, and holds the
// limits and words that nodes and clients share.
//
// A function named for a type makes its message. A Parse function reads a message from a party
// that is not trusted: it checks every length and refuses what is missing, but proves nothing.
package api
