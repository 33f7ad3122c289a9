package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOneForgeryInAnyCertificateOfARequestRefusesAllOfIt(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	header := plain(2, "a")
	request := func() (*Request, []*chain.Certificate) {
		proof := after(1).in(2, 1)
		proof.Binding = plain(1, "x").Hash()
		proof.Lock, proof.Locked = certifyOn(proof.Binding, founders, say(chain.KindPrepare, header, 1)), header
		return voteFor(proof, say(chain.KindCommit, header, 1)), []*chain.Certificate{&proof.Parent.Certificate, proof.Lock, proof.Opening}
	}
	genuine, certificates := request()
	for which, certificate := range certificates {
		for place := range certificate.Signatures {
			forged, shown := request()
			shown[which].Signatures[place][40] ^= 1
			b.refuses(Malformed, forged)
			require.Equal(t, at(1, 0), b.restart().Position)
		}
	}
	b.meets(genuine)
}
