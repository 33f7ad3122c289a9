package chain

import "encoding/binary"

// sharedMark makes an address read "hb1shared…". One key in 2^48 has an address that begins so.
var sharedMark = [6]byte{0x85, 0xfa, 0x3c, 0xb4}

// SharedAddress derives an account that no key has by birth. Only a keychain on a ledger controls it there.
// home is the currency of the ledger on which it is created, which stays the same through a takeover.
func SharedAddress(home Asset, seed []byte) (address Address) {
	digest := hashOf("shared", &seed)
	copy(address[:], append(binary.BigEndian.AppendUint32(sharedMark[:], uint32(home)), digest[:]...))
	return address
}

// Home returns the currency of the ledger on which a shared account was created.
func (a Address) Home() (home Asset, isShared bool) {
	return Asset(binary.BigEndian.Uint32(a[len(sharedMark):])), [len(sharedMark)]byte(a[:]) == sharedMark
}
