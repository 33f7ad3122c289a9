package load

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"harbor/chain"
	"harbor/codec"
)

// A testKey signs in a twentieth of the usual time, with nonces from a table. Its signatures are valid, and cost a node
// as much as any. But they give the key away, so it is only for a devnet's generated accounts. See journal/a-cheap-load.md.
type testKey struct {
	public chain.PublicKey
	secret [scalar.ScalarSize]byte
}

func testKeyOf(key chain.PrivateKey) testKey {
	seed := key.Seed()
	expanded := sha512.Sum512(seed[:])
	// RFC 8032, section 5.1.5.
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	return testKey{key.Public(), [scalar.ScalarSize]byte(expanded[:])}
}

type nonce struct {
	secret scalar.Scalar
	point  curve.CompressedEdwardsY
}

// nonces are many enough that a batch of signatures seldom has one twice. The errors of package scalar, here and
// below, are all for inputs of the wrong length.
var nonces = sync.OnceValue(func() *[1 << 14]nonce {
	table := new([1 << 14]nonce)
	var secret scalar.Scalar
	point := curve.NewEdwardsPoint().Identity()
	one := scalar.NewFromUint64(1)
	for i := range table {
		table[i].secret = *secret.Add(&secret, one)
		table[i].point.SetEdwardsPoint(point.Add(point, curve.ED25519_BASEPOINT_POINT))
	}
	return table
})

func (k *testKey) sign(digest chain.Hash) (signature chain.Signature) {
	table := nonces()
	n := &table[int(binary.BigEndian.Uint16(digest[:]))%len(table)]
	wide := sha512.Sum512(append(append(append(make([]byte, 0, 96), n.point[:]...), k.public[:]...), digest[:]...))
	var challenge, secret scalar.Scalar
	_, _ = challenge.SetBytesModOrderWide(wide[:])
	_, _ = secret.SetBits(k.secret[:])
	copy(signature[:], n.point[:])
	_ = challenge.Add(challenge.Mul(&challenge, &secret), &n.secret).ToBytes(signature[len(n.point):])
	return signature
}

// An order is a transaction that is still to be signed.
type order struct {
	sender *Account
	body   chain.TxBody
}

var bodyCodec = codec.For[chain.TxBody]()

// signQuickly is chain.SignTx for many. They are hashed together, and share their memory.
func signQuickly(network chain.Hash, orders []order) ([]*chain.Tx, error) {
	const usualBytes = 160
	raws, space := make([][]byte, len(orders)), make([]byte, 0, usualBytes*len(orders))
	for i := range orders {
		body := &orders[i].body
		body.Version, body.Guard.Scheme = chain.FormatVersion, chain.SchemeExpiry
		body.Signer = chain.Signer{Scheme: chain.SchemeEd25519, Key: orders[i].sender.key.public}
		raw := append(bodyCodec.Append(space, body), make([]byte, len(chain.Signature{}))...)
		raws[i], space = slices.Clip(raw), raw[len(raw):]
	}
	txs, err := chain.ParseTxs(network, raws)
	for i, tx := range txs {
		signature := orders[i].sender.key.sign(tx.Digest(chain.AsSender))
		copy(tx.Raw[len(tx.Raw)-len(signature):], signature[:])
	}
	return txs, err
}
