package load

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"harbor/chain"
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

// signTx is chain.SignTx.
func (k *testKey) signTx(network chain.Hash, body chain.TxBody) (*chain.Tx, error) {
	tx, err := chain.NewTx(network, chain.Signer{Scheme: chain.SchemeEd25519, Key: k.public}, body)
	if err != nil {
		return nil, err
	}
	signature := k.sign(tx.Digest(chain.AsSender))
	copy(tx.Raw[len(tx.Raw)-len(signature):], signature[:])
	return tx, nil
}
