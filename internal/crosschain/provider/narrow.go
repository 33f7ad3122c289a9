package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
)

func (*role) NarrowProof(v *app.View, header *chain.Header, proof []byte) []byte {
	return transfer.Narrow(v, header, proof)
}
