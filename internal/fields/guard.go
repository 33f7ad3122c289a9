package fields

import (
	"encoding/binary"
	"math"

	"harbor/chain"
)

// A transaction's replay guard is packed as the difference of its expiry from the one before, and its
// salt in four bytes. That takes 5 or 6 bytes in place of 12.

// Guard reads a transaction's replay guard.
func (c *Cursor) Guard() chain.Guard {
	c.Require(c.Number() == uint64(chain.SchemeExpiry))
	expiry, salt := c.Number(), c.Number()
	c.Require(salt <= math.MaxUint32)
	return chain.Guard{Scheme: chain.SchemeExpiry, Expiry: chain.Time(expiry), Salt: uint32(salt)}
}

// AppendGuard writes what Guard reads.
func AppendGuard(tx []byte, guard chain.Guard) []byte {
	tx = binary.AppendUvarint(append(tx, byte(guard.Scheme)), uint64(guard.Expiry))
	return binary.AppendUvarint(tx, uint64(guard.Salt))
}

// PackedGuard reads a packed guard, given the expiry before it.
func (c *Cursor) PackedGuard(before chain.Time) chain.Guard {
	zigzag := c.Number()
	expiry := before + chain.Time(zigzag>>1^-(zigzag&1))
	return chain.Guard{Scheme: chain.SchemeExpiry, Expiry: expiry, Salt: binary.BigEndian.Uint32(c.Take(4))}
}

// AppendPackedGuard writes what PackedGuard reads.
func AppendPackedGuard(out []byte, guard chain.Guard, before chain.Time) []byte {
	// A difference that is near zero, on either side, becomes a small number.
	difference := uint64(guard.Expiry - before)
	out = binary.AppendUvarint(out, difference<<1^-(difference>>63))
	return binary.BigEndian.AppendUint32(out, guard.Salt)
}
